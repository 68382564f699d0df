// past_programmes CLUSTER_FILE COUNT: stores so many finished orders and their titles, as a week of
// channels leaves them. The titles have no film.

#include <fmt/format.h>

#include <future>

#include "film/capture/cut/format.h"
#include "film/capture/desk.h"
#include "operate/cluster/credentials.h"
#include "service/store/catalog/catalog.h"
#include "service/store/etcd/agreed_clock.h"

namespace {

using namespace kvod;

capture::Order finished_order(int number) {
  constexpr std::int64_t kLength = 1'800'000;
  capture::Order order;
  capture::give_id_and_key(order);
  order.set_name(fmt::format("Past programme {}", number));
  order.set_film_id(order.name());
  order.set_until_ms(capture::ms_of(store::date_now()) - kLength * (30 + number % 250));
  order.set_from_ms(order.until_ms() - kLength);
  order.set_finished_ms(order.until_ms());
  order.set_stopped(true);
  order.set_live_edition_is_gone(true);
  order.set_keep_days(7);
  for (const std::uint32_t node : {0, 1}) {
    order.add_feeds()->set_url("udp://239.1.1.1:5000");
    order.mutable_feeds(static_cast<int>(node))->set_recorder(node);
    order.add_voters(node);
  }
  capture::Listing& listing = *order.mutable_programme();
  listing.set_channel(fmt::format("Channel {}", number / 250));
  listing.set_starts_ms(order.from_ms());
  listing.set_ends_ms(order.until_ms());
  listing.set_title(order.name());
  listing.set_summary(std::string(300, 'a'));
  capture::Format& format = *order.mutable_format();
  format.set_frames_per_block(12);
  format.set_rate_num(25);
  format.set_rate_den(1);
  format.set_live_since_ms(order.from_ms());
  format.set_width(1280);
  format.set_height(720);
  format.set_pixel_aspect(1);
  return order;
}

void store_some(const store::StoreConfig& config, int first, int count, int step) {
  capture::Orders orders(config);
  std::vector<Title> titles;
  for (int number = first; number < count; number += step) {
    const capture::Order order = finished_order(number);
    orders.add(order);
    titles.push_back(title_of(order));
    titles.back().timeline.extent.live_since.reset();
  }
  store::Catalog(config).publish(titles);
}

}  // namespace

int main(int argc, char** argv) try {
  constexpr int kThreads = 16;
  if (argc != 3) throw UsageError("give a cluster file and a count");
  const store::StoreConfig config = cluster::store_config(cluster::load(argv[1]));
  std::vector<std::future<void>> threads(kThreads);
  for (int first = 0; first < kThreads; ++first) {
    threads[first] =
        std::async(std::launch::async, store_some, config, first, std::stoi(argv[2]), kThreads);
  }
  for (std::future<void>& thread : threads) thread.get();
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
