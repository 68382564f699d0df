#include "service/store/etcd/grpc_session.h"

#include <absl/strings/numbers.h>
#include <nghttp2/nghttp2.h>

#include <array>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

// No window is ever given back to a call, so this is also the most that its answer can take.
constexpr std::int32_t kLongestAnswer = 256 << 20;

// What precedes a message: that it is not compressed, and its length.
std::string prefix_for(std::size_t bytes) {
  return {0, static_cast<char>(bytes >> 24), static_cast<char>(bytes >> 16),
          static_cast<char>(bytes >> 8), static_cast<char>(bytes)};
}

std::string_view as_chars(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies both, and changes neither.
nghttp2_nv header_of(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.begin()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

struct GrpcSession::Callbacks {
  static ssize_t read_request(nghttp2_session* /*session*/, std::int32_t /*stream*/,
                              std::uint8_t* into, std::size_t room, std::uint32_t* flags,
                              nghttp2_data_source* /*source*/, void* user) {
    Call& call = *static_cast<Call*>(user);
    const std::size_t bytes = call.request.copy(reinterpret_cast<char*>(into), room, call.sent);
    call.sent += bytes;
    if (call.sent == call.request.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(bytes);
  }

  static int header(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/,
                    const std::uint8_t* name, std::size_t name_size, const std::uint8_t* value,
                    std::size_t value_size, std::uint8_t /*flags*/, void* user) {
    static_cast<Call*>(user)->headers.emplace(as_chars(name, name_size),
                                              as_chars(value, value_size));
    return 0;
  }

  static int data(nghttp2_session* session, std::uint8_t /*flags*/, std::int32_t /*stream*/,
                  const std::uint8_t* bytes, std::size_t size, void* user) {
    static_cast<Call*>(user)->response += as_chars(bytes, size);
    return nghttp2_session_consume_connection(session, size);
  }

  static int closed(nghttp2_session* /*session*/, std::int32_t /*stream*/, std::uint32_t /*error*/,
                    void* user) {
    Call& call = *static_cast<Call*>(user);
    call.state = call.headers.contains("grpc-status") ? State::kAnswered : State::kBroken;
    return 0;
  }

  static nghttp2_session* new_session(Call& call) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    ensure(nghttp2_session_callbacks_new(&callbacks) == 0 && nghttp2_option_new(&options) == 0,
           "nghttp2 has memory");
    nghttp2_session_callbacks_set_on_header_callback(callbacks, header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, closed);
    nghttp2_option_set_no_auto_window_update(options, 1);
    nghttp2_session* session = nullptr;
    ensure(nghttp2_session_client_new2(&session, callbacks, &call, options) == 0,
           "nghttp2 has memory");
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

GrpcSession::GrpcSession(std::string host)
    : host_(std::move(host)), session_(Callbacks::new_session(call_), nghttp2_session_del) {
  const std::array<nghttp2_settings_entry, 2> settings{
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kLongestAnswer}}};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kLongestAnswer);
}

void GrpcSession::begin(std::string_view method, std::string_view message) {
  call_ = {.request = prefix_for(message.size()).append(message)};
  // With the last, a member that has no leader says so at once.
  const std::array headers{
      header_of(":method", "POST"),  header_of(":scheme", "https"),
      header_of(":path", method),    header_of(":authority", host_),
      header_of("te", "trailers"),   header_of("content-type", "application/grpc"),
      header_of("hasleader", "true")};
  const nghttp2_data_provider body{.read_callback = Callbacks::read_request};
  if (nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body,
                             nullptr) < 0) {
    call_.state = State::kBroken;
  }
}

std::string GrpcSession::take_output() {
  std::string output;
  const std::uint8_t* bytes = nullptr;
  ssize_t size = 0;
  while ((size = nghttp2_session_mem_send(session_.get(), &bytes)) > 0) {
    output += as_chars(bytes, size);
  }
  const bool is_over = size < 0 || nghttp2_session_want_read(session_.get()) == 0;
  if (is_over && call_.state == State::kCalling) call_.state = State::kBroken;
  return output;
}

void GrpcSession::receive(std::string_view bytes) {
  if (nghttp2_session_mem_recv(session_.get(), reinterpret_cast<const std::uint8_t*>(bytes.data()),
                               bytes.size()) < 0) {
    call_.state = State::kBroken;
  }
}

std::string GrpcSession::answer() {
  int code = 0;
  if (!absl::SimpleAtoi(call_.headers.at("grpc-status"), &code) || code != 0) {
    throw_refusal_by_code(code, call_.headers["grpc-message"]);
  }
  std::string message =
      call_.response.substr(std::min(prefix_for(0).size(), call_.response.size()));
  if (!call_.response.starts_with(prefix_for(message.size()))) {
    throw Unanswered("an answer is not one whole message");
  }
  return message;
}

}  // namespace kvod::store
