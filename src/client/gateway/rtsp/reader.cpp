#include "client/gateway/rtsp/reader.h"

#include <algorithm>
#include <utility>

namespace kvod::gateway::rtsp {
namespace {

// A line may end with a bare LF (RFC 2326, 4).
std::optional<std::size_t> head_bytes(std::string_view input) {
  const std::size_t last_line_end = std::min(input.find("\n\r\n"), input.find("\n\n"));
  if (last_line_end == input.npos) return std::nullopt;
  return input.find('\n', last_line_end + 1) + 1;
}

std::string take_front(std::string& text, std::size_t bytes) {
  std::string front = text.substr(0, bytes);
  text.erase(0, bytes);
  return front;
}

}  // namespace

Reader::Message Reader::next() {
  if (awaiting_body_) return next_request();
  input_.erase(0, input_.find_first_not_of("\r\n"));
  return input_.starts_with('$') ? next_interleaved() : next_request();
}

// A dollar sign, the channel, and the packet's length in 16 bits (RFC 2326, 10.12).
Reader::Message Reader::next_interleaved() {
  constexpr std::size_t kHeaderBytes = 4;
  if (input_.size() < kHeaderBytes) return NeedsMore{};
  const std::size_t bytes = kHeaderBytes + ((input_[2] & 0xFF) << 8 | (input_[3] & 0xFF));
  if (input_.size() < bytes) return NeedsMore{};
  return Interleaved{take_front(input_, bytes).substr(kHeaderBytes)};
}

Reader::Message Reader::next_request() {
  if (!awaiting_body_) {
    const auto head = head_bytes(std::string_view(input_).substr(0, kMaxRequestBytes));
    if (!head && input_.size() < kMaxRequestBytes) return NeedsMore{};
    if (head) awaiting_body_ = Request::parse(take_front(input_, *head));
    if (!awaiting_body_) return Malformed{};
  }
  if (input_.size() < awaiting_body_->body_bytes) return NeedsMore{};
  awaiting_body_->body = take_front(input_, awaiting_body_->body_bytes);
  return *std::exchange(awaiting_body_, std::nullopt);
}

}  // namespace kvod::gateway::rtsp
