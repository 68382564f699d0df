#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

struct nghttp2_session;

namespace kvod::store {

// The client's side of one gRPC connection, for one plain call at a time. The owner moves the
// bytes.
class GrpcSession {
 public:
  explicit GrpcSession(std::string host);
  GrpcSession(const GrpcSession&) = delete;
  GrpcSession& operator=(const GrpcSession&) = delete;

  void begin(std::string_view method, std::string_view message);
  std::string take_output();
  void receive(std::string_view bytes);

  enum class State : std::uint8_t { kCalling, kAnswered, kBroken };
  State state() const { return call_.state; }
  // The message of an answered call. A refusal is thrown, as by throw_refusal().
  std::string answer();

 private:
  struct Call {
    State state = State::kCalling;
    std::string request;
    std::size_t sent = 0;
    std::string response;
    std::map<std::string, std::string> headers;  // with the trailers
  };
  struct Callbacks;

  std::string host_;
  Call call_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace kvod::store
