#include "client/watch/keyboard.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

namespace kvod::watch {
namespace {

using Button = settop::Press::Button;

constexpr int kStopCheckMs = 100;
constexpr int kFirstScanSpeed = 4;

double faster(int speed, int direction) {
  return direction * std::clamp(2 * speed * direction, kFirstScanSpeed, box::kMaxScanSpeed);
}

}  // namespace

// Most keys that are no character send ESC [, parameters and a final byte, or ESC O and one byte.
// Linux's console has ESC [ [ and one byte, and Alt puts another ESC before any of them.
bool is_whole_key(std::string_view bytes) {
  if (!bytes.starts_with('\x1B')) return true;
  bytes.remove_prefix(std::min(bytes.find_first_not_of('\x1B'), bytes.size()));
  if (bytes.empty() || bytes == "[" || bytes == "O" || bytes == "[[") return false;
  return bytes.front() != '[' || bytes.back() < ' ' || bytes.back() >= '@';
}

std::optional<settop::Press> press_for(std::string_view key, box::State state, int speed,
                                       Seconds film_length) {
  const bool out_of_play = state == box::State::kPaused || state == box::State::kScanning;
  if (key == " ") return {{out_of_play ? Button::kPlay : Button::kPause}};
  if (key == "\x1B[D") return {{Button::kSkip, -10}};
  if (key == "\x1B[C") return {{Button::kSkip, 10}};
  if (key == "\x1B[B") return {{Button::kSkip, -60}};
  if (key == "\x1B[A") return {{Button::kSkip, 60}};
  if (key == "r") return {{Button::kScan, faster(speed, -1)}};
  if (key == "f") return {{Button::kScan, faster(speed, 1)}};
  if (key == "b") return {{Button::kBookmark}};
  if (key == "l") return {{Button::kLive}};
  if (key == "q") return {{Button::kQuit}};
  if (key.size() == 1 && key[0] >= '0' && key[0] <= '9') {
    return {{Button::kGoto, film_length * (key[0] - '0') / 10}};
  }
  return std::nullopt;
}

Keyboard::Keyboard(std::function<void(std::string)> deliver) : deliver_(std::move(deliver)) {
  if (termios mode{}; ::tcgetattr(STDIN_FILENO, &mode) == 0) {
    cooked_ = mode;
    mode.c_lflag &= ~(ICANON | ECHO);
    ::tcsetattr(STDIN_FILENO, TCSANOW, &mode);
  }
  reader_ = std::jthread([this](const std::stop_token& stop) { read(stop); });
}

Keyboard::~Keyboard() {
  if (cooked_) ::tcsetattr(STDIN_FILENO, TCSANOW, &*cooked_);
}

void Keyboard::read(const std::stop_token& stop) {
  std::string pending;
  while (!stop.stop_requested()) {
    pollfd input{STDIN_FILENO, POLLIN, 0};
    if (::poll(&input, 1, kStopCheckMs) <= 0) continue;
    char byte = 0;
    if (::read(STDIN_FILENO, &byte, 1) <= 0) break;
    pending.resize(std::min(pending.size(), kLongestLine));
    pending += byte;
    if (is_terminal() ? is_whole_key(pending) : byte == '\n') deliver_(std::exchange(pending, {}));
  }
  if (!pending.empty()) deliver_(pending);
}

}  // namespace kvod::watch
