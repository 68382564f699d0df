#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/core/error.h"
#include "service/store/store_config.h"

namespace kvod::store {

// No answer came. The request may have taken effect, or may yet.
class Unanswered : public Error {
 public:
  using Error::Error;
};

// Blocking HTTP over mutual TLS to one address, connected when needed and kept open. Calls throw
// Unanswered when they fail or run out of time, and at once when `stop` is requested.
class Connection {
 public:
  Connection(const StoreConfig& config, Address address, std::stop_token stop = {});
  Connection(Connection&&) noexcept;
  Connection& operator=(Connection&&) noexcept;
  ~Connection();

  // These return the answer's body. Any status but 200 is thrown, as by throw_refusal().
  std::string get(std::string_view path, Duration deadline, std::string body = {});
  std::string post(std::string_view path, std::string body, Duration deadline);
  // A gRPC call. A connection that is used for these is used for nothing else.
  std::string call(std::string_view method, std::string_view message, Duration deadline);

  // A GET for those who ask now and then. A handshake costs both ends many times what the answer
  // does, so the process keeps one such connection to each address, and its threads take turns.
  static std::string get_by_kept(const StoreConfig& config, Address address, std::string_view path,
                                 Duration deadline, const std::stop_token& stop);

  // While it is, the same process answers.
  bool is_open() const;

  // A POST whose answer has no end. Passes on its lines until `on_line` returns false, and
  // fails if none has come for `silence`.
  void listen(std::string_view path, std::string body, Duration silence,
              const std::function<bool(std::string_view line)>& on_line);

 private:
  class Channel;
  class Kept;

  std::unique_ptr<Channel> channel_;
};

// Sleeps, and returns false early if `stop` is requested.
bool rest(const std::stop_token& stop, Duration duration);

}  // namespace kvod::store
