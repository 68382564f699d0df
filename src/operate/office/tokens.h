#pragma once

#include <string>
#include <vector>

#include "protocol/auth/keys.h"
#include "protocol/auth/token.h"

namespace kvod::office {

struct TokenOrder {
  static constexpr double kMostHours = 24.0 * 366 * 10;

  double hours = 24;
  int screen = 0;
  int screens = 1;
  std::vector<std::string> labels;  // with neither these nor films, it opens every title
  std::vector<std::string> films;
  bool is_for_a_box = false;
};

// Throws UsageError for rights that no token can hold.
auth::Token issue_token(const auth::Keys& keys, SubscriberId subscriber, const TokenOrder& order);

}  // namespace kvod::office
