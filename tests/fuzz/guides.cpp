#include "base/core/error.h"
#include "film/capture/desk.h"
#include "film/guide/schedule.h"
#include "mutate.h"
#include "service/store/catalog/catalog.h"
#include "targets.h"

namespace kvod::fuzz {
namespace {

// Whatever is read must make orders that recorders can follow, and titles that can be listed.
void check_orders_of(const std::vector<guide::Listing>& listings) try {
  guide::Channel channel;
  channel.set_name("One");
  channel.add_feeds();
  const Date now = to_date(1'801'396'800);
  for (guide::Order& order : apply_guide(channel, listings, {}, {}, now).added) {
    capture::give_id_and_key(order);
    capture::check(order);
    store::Catalog::check_name(order.name());
    store::Catalog::check_id(order.film_id());
    const guide::Listing& listing = order.programme();
    store::Catalog::check_about(
        {.series = listing.title(), .rating = listing.rating(), .summary = listing.summary()});
  }
} catch (const Error& error) {
  throw std::logic_error(error.what());
}

}  // namespace

bool guide_file(Dice& dice) try {
  std::string text = R"(<?xml version="1.0" encoding="ISO-8859-2"?><tv>
    <programme channel="one" start="20270131200000 +0100" stop="20270131203000 +0100">
      <title lang="en">News &amp; more</title><sub-title>Late</sub-title><desc>All of it</desc>
      <episode-num system="xmltv_ns">1 . 11/24 . 0/2</episode-num>
      <rating><value>12</value></rating></programme>
    <programme channel="one" start="202701312200 BST"><title>Quiz</title>
      <episode-num system="onscreen">S02E12</episode-num></programme></tv>)";
  mutate_text(dice, text);
  for (const auto& [id, listings] : guide::read_xmltv(text, {"one"}).channels) {
    check_orders_of(listings);
  }
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace kvod::fuzz
