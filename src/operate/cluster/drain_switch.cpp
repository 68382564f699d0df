#include "operate/cluster/drain_switch.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/io/loop.h"
#include "base/os/entropy.h"
#include "protocol/auth/primitives.h"

namespace kvod::cluster {
namespace {

const std::map<std::string_view, DrainSwitch::State> kDrainOrders{
    {"/drain", DrainSwitch::State::kDraining},
    {"/undrain", DrainSwitch::State::kServing},
    {"/stop", DrainSwitch::State::kStopping}};

std::string signed_order(std::string_view challenge, std::string_view path) {
  return fmt::format("order {} {}", challenge, path);
}

}  // namespace

bool DrainSwitch::is_an_order(std::string_view path) { return kDrainOrders.contains(path); }

std::string DrainSwitch::prove(const KeyRing& admin_secret, std::string_view challenge,
                               std::string_view path) {
  const auth::Macs macs =
      auth::macs_of(admin_secret, auth::bytes_of(signed_order(challenge, path)));
  return absl::WebSafeBase64Escape(std::string(macs.begin(), macs.end()));
}

DrainSwitch::DrainSwitch() : challenge_(os::fresh_seed()) {}

bool DrainSwitch::obey(const auth::Keys& keys, std::string_view path, std::string_view proof) {
  std::string macs;
  const std::scoped_lock lock(mutex_);
  if (!is_an_order(path) || !absl::WebSafeBase64Unescape(std::string(proof), &macs) ||
      !auth::any_mac_holds(auth::admin_secret(keys),
                           auth::bytes_of(signed_order(std::to_string(challenge_), path)),
                           auth::bytes_of(macs))) {
    return false;
  }
  spdlog::info("obeys the order {}", path);
  challenge_ = os::fresh_seed();
  State before = state_;
  if (before != State::kStopping) state_.compare_exchange_strong(before, kDrainOrders.at(path));
  return true;
}

DrainSwitch::Call DrainSwitch::begin_call() {
  ++calls_;
  return {nullptr, [this](void*) { --calls_; }};
}

void DrainSwitch::serve(io::Loop& loop, std::initializer_list<int> ports) {
  constexpr Duration kLookEvery = std::chrono::milliseconds(250);
  // A player may pause in the middle of an answer. systemd would wait for 90 s.
  constexpr Duration kLongestStop = std::chrono::seconds(30);
  io::Timer look(loop, [&](Time now) {
    if (state_ == State::kStopping) loop.stop();
    look.set(now + kLookEvery);
  });
  look.set(io::Loop::now());
  loop.run();
  if (!is_draining()) return;
  for (const int port : ports) ::shutdown(port, SHUT_RD);
  const Time give_up = io::Loop::now() + kLongestStop;
  while (calls_ > 0 && io::Loop::now() < give_up) std::this_thread::sleep_for(kLookEvery);
}

nlohmann::json DrainSwitch::status(bool has_work) const {
  const std::scoped_lock lock(mutex_);
  return {{"challenge", std::to_string(challenge_)},
          {"uptime_s", to_seconds(std::chrono::steady_clock::now() - started_)},
          {"draining", is_draining()},
          {"drained", is_draining() && !has_work}};
}

}  // namespace kvod::cluster
