#include "operate/office/tokens.h"

#include "base/core/error.h"
#include "base/core/time.h"
#include "base/core/unicode.h"

namespace kvod::office {
namespace {

std::optional<auth::Terms> terms_of(const TokenOrder& order) {
  const auto& [hours, screen, screens, labels, films, is_for_a_box] = order;
  auth::Terms terms{static_cast<std::uint8_t>(screen), static_cast<std::uint8_t>(screens)};
  if (is_for_a_box) terms.rights.push_back(auth::Terms::kBoxMark);
  if (const std::size_t room = auth::Terms::kMostRights - terms.rights.size();
      labels.size() + films.size() > room) {
    throw UsageError("a token holds at most {} labels and films; give the films a label", room);
  }
  for (const std::string& label : labels) {
    if (label.empty() || label == auth::Terms::kFilm) {
      throw UsageError("--allow needs a label, or film:ID");
    }
    terms.rights.push_back(auth::Terms::right_to(canonical(label)));
  }
  for (const std::string& id : films) {
    if (id.empty()) throw UsageError("--film needs a film's id, which `kvod titles --json` shows");
    terms.rights.push_back(auth::Terms::right_to_film(canonical(id)));
  }
  if (terms == auth::Terms{}) return std::nullopt;
  return terms;
}

}  // namespace

auth::Token issue_token(const auth::Keys& keys, SubscriberId subscriber, const TokenOrder& order) {
  const auto life = std::chrono::floor<std::chrono::seconds>(to_duration(order.hours * 3600));
  return auth::Token::issue(keys, {subscriber, auth::wall_now() + life, terms_of(order)});
}

}  // namespace kvod::office
