#include "client/box/listing.h"

namespace kvod::box {
namespace {

constexpr Duration kRepeat = std::chrono::milliseconds(500);

}  // namespace

void Listing::begin(Time now, Time give_up_at) {
  next_ = now;
  give_up_at_ = give_up_at;
  tries_ = 0;
  advance(now);
}

void Listing::receive(Time now, const wire::Unfinished& answer) {
  if (std::exchange(next_, kNever) == kNever) return;
  std::vector<Unfinished> films;
  for (const wire::Unfinished::Film& film : answer.films()) {
    films.push_back({film.title(), film.frame(), film.position_s(), film.length_s(),
                     std::chrono::sys_seconds(std::chrono::seconds(film.saved_at()))});
  }
  observer_.listed(now, films);
}

void Listing::advance(Time now) {
  if (now < next_) return;
  if (now >= give_up_at_) {
    next_ = kNever;
    return observer_.listed(now, std::nullopt);
  }
  wire::FromBox message;
  message.mutable_list_unfinished();
  const std::vector<Address> nodes = hub_.addresses();
  uplink_.send(nodes[tries_++ % nodes.size()], message);
  next_ = now + kRepeat;
}

}  // namespace kvod::box
