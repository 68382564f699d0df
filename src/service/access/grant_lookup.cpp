#include "service/access/grant_lookup.h"

namespace kvod::access {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(500);  // ten of the store's batches

}  // namespace

void GrantLookup::ask(Time now, ScreenId screen, TitleId film, Done done) {
  open_[++numbered_] = {now, std::move(done)};
  store_.recall({screen.first, film}, screen.second,
                [this, number = numbered_](Time then, const store::Recalled& recalled) {
                  if (const auto asked = open_.extract(number)) {
                    asked.mapped().done(then, recalled.grant);
                  }
                });
}

void GrantLookup::advance(Time now) {
  while (!open_.empty() &&
         (store_.stop_list().stale || now >= open_.begin()->second.asked + kPatience)) {
    open_.extract(open_.begin()).mapped().done(now, std::nullopt);
  }
}

}  // namespace kvod::access
