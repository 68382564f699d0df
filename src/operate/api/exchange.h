#pragma once

#include <map>
#include <string>

#include "base/core/error.h"
#include "operate/office/json.h"

namespace kvod::api {

using office::Json;

enum class Status : std::uint16_t {
  kOk = 200,
  kAccepted = 202,
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kConflict = 409,
  kGone = 410,
  kTooLarge = 413,
  kTooMany = 429,
  kInternalError = 500,
  kUnavailable = 503,
};

// A refusal, with the sentence that its client is told.
class Problem : public Error {
 public:
  template <typename... Args>
  Problem(Status status, fmt::format_string<Args...> format, Args&&... args)
      : Error(format, std::forward<Args>(args)...), status_(status) {}

  Status status() const { return status_; }

 private:
  Status status_;
};

struct Request {
  static constexpr std::size_t kMostBodyBytes = 64 << 10;
  static constexpr std::size_t kMostFileBytes = 256 << 20;

  std::string method;
  std::string target;
  std::string authorization;
  std::string body;
  bool is_private = false;  // no other machine could have read it
};

struct Answer {
  static Answer of(const Problem& problem);  // as RFC 9457 spells it

  bool is_a_problem() const { return status >= Status::kBadRequest; }

  Status status = Status::kOk;
  Json body;
  std::string text;  // the body, if that has been written as JSON already
};

inline Answer Answer::of(const Problem& problem) {
  return {problem.status(),
          {{"status", static_cast<int>(problem.status())}, {"detail", problem.what()}}};
}

}  // namespace kvod::api
