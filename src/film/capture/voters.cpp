#include "film/capture/voters.h"

#include <spdlog/spdlog.h>

#include "base/core/inventory.h"
#include "base/os/entropy.h"
#include "film/capture/cut/format.h"
#include "film/capture/duty.h"
#include "film/capture/spread.h"
#include "film/recording/proposal.h"
#include "film/recording/remote_log.h"
#include "film/recording/seating.h"
#include "service/store/catalog/catalog.h"
#include "service/store/format/protection_value.h"

namespace kvod::capture {
namespace {

using recording::Reply;
using recording::Request;

std::optional<Reply> ask(ServerId server, const Directory& directory, const auth::Keys& keys,
                         TitleId title, const Request& request) {
  constexpr Duration kPatience = std::chrono::seconds(2);
  return recording::RemoteLog(server, directory.servers.at(server), keys, kPatience)
      .ask(title, request);
}

Request roll_call(std::uint64_t term) {
  Request request;
  request.set_kind(Request::ROLL_CALL);
  request.set_term(term);
  return request;
}

// The answers of the best that do answer, up to `wanted` of them.
std::map<ServerId, Reply> call_candidates(TitleId title, std::size_t wanted,
                                          const Directory& directory, const auth::Keys& keys) {
  std::map<ServerId, Reply> present;
  std::set<ServerId> chosen;
  std::set<ServerId> silent;
  while (chosen.size() < wanted) {
    std::vector<ServerId> candidates = rank_candidates(directory, title, chosen);
    std::erase_if(candidates, [&](ServerId server) { return silent.contains(server); });
    if (candidates.empty()) break;
    const ServerId server = candidates.front();
    const std::optional<Reply> reply = ask(server, directory, keys, title, roll_call(0));
    (reply ? chosen : silent).insert(server);
    if (reply) present[server] = *reply;
  }
  return present;
}

}  // namespace

Order settle_format(const Order& order, const Format& format, const Site& site,
                    const std::function<std::optional<Date>(const Order&)>& start_of,
                    const std::stop_token& stop) {
  const TitleId title{order.id()};
  Order settled = order;
  *settled.mutable_format() = format;
  try {
    encoding(recipe_of(settled), settled.stream_kbps(), 1);
  } catch (const Error& does_not_fit) {
    throw Unrecordable("{}", does_not_fit.what());
  }

  store::Catalog catalog(site.cluster.store);
  const Directory directory = catalog.read_servers();
  const std::size_t wanted =
      std::min(std::max(directory.servers.size(), site.cluster.servers), Title::kUsualCopies);
  const std::map<ServerId, Reply> present =
      call_candidates(title, wanted, directory, site.cluster.keys);
  // No log that was called before the order had a format can have forgotten a vote.
  Orders orders(site.cluster.store, stop);
  const std::optional<Order> stored = orders.find(order.id());
  if (!stored || stored->has_format() || stored->call_off() == Order::FINAL) {
    return stored.value_or(order);
  }
  const auto has_chunks = [](const auto& each) { return each.second.chosen_until() > 0; };
  if (catalog.find(title) || orders.is_purged(order.id()) ||
      std::ranges::any_of(present, has_chunks)) {
    if (const std::optional<Order> noted =
            recall_order(title_of(settled), directory, site.cluster.keys)) {
      return orders.amend(order.id(), std::bind_front(merge, *noted)).value_or(order);
    }
    throw Unrecordable(
        "it was recorded before a restore brought this order back; `kvod capture stop` clears "
        "this");
  }

  if (present.size() >= recording::majority_of(wanted)) {
    const std::optional<Date> start = start_of(*stored);
    if (!start) return *stored;
    *settled.mutable_format() = backdated(format, *start);
  }

  std::set<ServerId> voters;
  for (const auto& [server, called] : present) {
    const auto reply =
        ask(server, directory, site.cluster.keys, title, recording::seat_from(0, called));
    if (reply && reply->verdict() == Reply::GRANTED) voters.insert(server);
  }
  if (voters.size() < recording::majority_of(wanted)) {
    throw Error("only {} of the servers answer and have room", voters.size());
  }
  // One that is away keeps a place, and is seated once it is back.
  for (const Directory* known : {&directory, &site.in_file}) {
    for (const ServerId server : rank_candidates(*known, title, voters)) {
      if (voters.size() < wanted) voters.insert(server);
    }
  }
  for (const ServerId voter : voters) settled.add_voters(raw(voter));
  // What has been heard outweighs a call-off, even if the order no longer names this recorder.
  const auto begin = [&](Order& latest) {
    if (latest.call_off() != Order::FINAL) merge(settled, latest);
  };
  return orders.amend(order.id(), begin).value_or(order);
}

void replace_voter(const Order& order, ServerId absent, const Site& site,
                   const std::stop_token& stop) {
  const TitleId title{order.id()};
  const Directory directory = store::Catalog(site.cluster.store).read_servers();
  std::set<ServerId> staying;
  for (const std::uint32_t voter : order.voters()) staying.insert(ServerId{voter});
  staying.erase(absent);
  for (const ServerId server : rank_candidates(directory, title, staying)) {
    if (std::ranges::count(order.voters(), raw(server)) > 0) continue;
    const auto told = directory.inventories.find(server);
    if (told != directory.inventories.end() && told->second->leaving) continue;
    // A seat that it has from an earlier term says nothing of the votes that were cast since.
    Request request = roll_call(order.term());
    request.set_kind(Request::UNSEAT);
    if (!ask(server, directory, site.cluster.keys, title, request)) continue;
    Orders(site.cluster.store, stop).amend(order.id(), [&](Order& stored) {
      const auto drawn = static_cast<std::uint32_t>(os::fresh_seed());
      if (!hand_over_vote(stored, order, absent, server, drawn)) return;
      spdlog::info("server:{} votes on \"{}\" in place of server:{}", raw(server), order.name(),
                   raw(absent));
    });
    return;
  }
}

// The keys stay out of the logs, whose chunks they open.
std::string note_of(Order order) {
  order.clear_key();
  order.clear_protection();
  return order.SerializeAsString();
}

std::optional<Order> recall_order(const Title& edition, const Directory& directory,
                                  const auth::Keys& keys) {
  Request request;
  request.set_kind(Request::RECALL);
  std::optional<Order> order;
  for (const auto& [server, address] : directory.servers) {
    const std::optional<Reply> reply = ask(server, directory, keys, edition.id, request);
    Order noted;
    if (!reply || !noted.ParseFromString(reply->chunk().note()) || !noted.has_format()) continue;
    noted.set_key(edition.key.data(), edition.key.size());
    if (edition.protection) noted.set_protection(store::encode_protection(*edition.protection));
    if (order) merge(*order, noted);
    order = noted;
  }
  return order;
}

}  // namespace kvod::capture
