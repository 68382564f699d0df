#include "film/guide/channels.h"

#include "base/core/unicode.h"
#include "film/capture/cut/format.h"
#include "film/capture/feed/url.h"
#include "film/ingest/delivery/content_keys.h"
#include "service/store/backup/batches.h"
#include "service/store/catalog/catalog.h"
#include "service/store/format/keys.h"
#include "service/store/format/protection_value.h"
#include "service/store/format/values.h"

namespace kvod::guide {
namespace {

std::string key_of_channel(std::string_view name) {
  return fmt::format("{}{}", store::keys::kChannels, name);
}

Channel decode_channel(std::string_view value) {
  Channel channel;
  store::parse_into(channel, value);
  return channel;
}

void refuse_a_shared_port(const Channel& channel, const Channel& other) {
  for (const std::string& url : channel.terms().urls()) {
    const Address own = capture::FeedUrl::parse(url).address;
    for (const std::string& theirs : other.terms().urls()) {
      if (own.is_multicast() || own != capture::FeedUrl::parse(theirs).address) continue;
      throw Error("the channel \"{}\" is recorded from {}", other.name(), theirs);
    }
  }
}

}  // namespace

struct Channels::Snapshot {
  Channel latest(const std::string& name) {
    Channel channel = channels.at(name).channel;
    learn_from_orders(channel, unfinished[name]);
    return channel;
  }

  // A channel stays with its recorders unless others have fewer.
  Channel dealt(Channel channel, const Headend& headend) const {
    std::map<std::uint32_t, double> busy;
    for (const auto& [name, other] : channels) {
      for (const Channel::Feed& feed : other.channel.feeds()) {
        busy[feed.recorder()] += name == channel.name() ? -0.5 : 1;
      }
    }
    const auto& urls = channel.terms().urls();
    std::vector feeds = capture::deal_feeds({urls.begin(), urls.end()}, headend.recorders, busy);
    channel.clear_feeds();
    for (const Order::Feed& feed : feeds) {
      Channel::Feed& own = *channel.add_feeds();
      own.set_recorder(feed.recorder());
      own.set_url(feed.url());
    }
    channel.set_stream_kbps(headend.stream_kbps);
    channel.set_zone(headend.zone);
    return channel;
  }

  std::map<std::string, Stored> channels;
  std::map<std::string, std::vector<Order>> unfinished;  // by channel
  std::map<std::uint64_t, std::int64_t> revisions;       // of those
};

Channel::Terms checked(const std::string& name, Channel::Terms terms) try {
  constexpr std::size_t kMostNameBytes = 60;
  if (name.size() > kMostNameBytes) {
    throw Error("a channel's name has {} bytes at most", kMostNameBytes);
  }
  store::Catalog::check_text("a channel's name", name);
  terms.set_guide_id(canonical(terms.guide_id()));
  store::Catalog::check_text("a channel's guide id", terms.guide_id());
  for (const std::string& url : terms.urls()) capture::FeedUrl::parse(url);
  if (std::isnan(terms.keep_days()) || terms.keep_days() <= 0 ||
      terms.keep_days() > kMostDaysKept) {
    throw Error("a channel is kept for over 0 days, and {} at most", kMostDaysKept);
  }
  if (std::max(terms.pad_before_s(), terms.pad_after_s()) > kLongestPad) {
    throw Error("a pad is {} s at most", kLongestPad);
  }
  const auto labels = store::Catalog::tidy_labels({terms.labels().begin(), terms.labels().end()});
  terms.mutable_labels()->Assign(labels.begin(), labels.end());
  return terms;
} catch (const Error& error) {
  throw UsageError("{}", error.what());
}

Channels::Channels(const store::StoreConfig& config, std::function<Date()> now,
                   std::stop_token stop)
    : config_(config),
      now_(std::move(now)),
      client_(std::make_unique<store::Client>(config, std::chrono::seconds(10), stop)),
      orders_(config, std::move(stop)) {}

Channels::~Channels() = default;

std::map<std::string, Channels::Stored> Channels::read_channels() {
  std::map<std::string, Stored> channels;
  client_->scan(store::keys::kChannels, 0, [&](const store::Entry& entry) {
    const Channel channel = store::decode_at(entry.key, entry.value, decode_channel);
    channels[channel.name()] = {channel, entry.revision};
  });
  return channels;
}

// Whoever adds to a channel's orders rewrites the channel, so that is read first.
Channels::Snapshot Channels::read_all() {
  store::Catalog(config_).require_whole();
  Snapshot snapshot{read_channels()};
  for (auto& [id, stored] : orders_.look_up(capture::Orders::Which::kUnfinished)) {
    if (!stored.order || !stored.order->has_programme()) continue;
    snapshot.revisions[id] = stored.revision;
    const std::string channel = stored.order->programme().channel();
    snapshot.unfinished[channel].push_back(*std::move(stored.order));
  }
  return snapshot;
}

Taken Channels::find_taken(const Channel& channel, std::span<const Listing> listings) {
  std::map<std::string, std::string> names;  // by their keys, like the next
  std::map<std::string, std::string> ids;
  std::vector<std::string> keys;
  for (const Listing& listing : listings) {
    const std::string name = name_of(channel, listing);
    const std::string id = film_id_of(channel, listing);
    names[keys.emplace_back(store::keys::of_name(name))] = name;
    ids[keys.emplace_back(store::keys::of_film_id(id))] = id;
  }
  Taken taken;
  for (const store::Entry& entry : store::read_each(*client_, keys)) {
    if (names.contains(entry.key)) taken.names.insert(names.at(entry.key));
    if (ids.contains(entry.key)) taken.film_ids.insert(ids.at(entry.key));
  }
  return taken;
}

// False if somebody else came first. New orders go before those that they replace are withdrawn, so
// that a crash in between leaves no time without one.
bool Channels::write(Stored& stored, const Channel& after, Changes changes,
                     const std::map<std::uint64_t, std::int64_t>& revisions) {
  constexpr std::size_t kAtOnce = 100;
  if (changes.empty() && after.SerializeAsString() == stored.channel.SerializeAsString()) {
    return true;
  }
  std::vector<capture::StoredOrder> orders;
  for (Order& order : changes.added) {
    capture::give_id_and_key(order);
    if (after.terms().protect()) {
      order.set_protection(store::encode_protection(ingest::KeyOrder().fulfil()));
    }
    orders.push_back({std::move(order)});
  }
  for (Order& order : changes.amended) {
    const std::int64_t revision = revisions.at(order.id());
    orders.push_back({.order = std::move(order), .revision = revision});
  }
  std::span<const capture::StoredOrder> left = orders;
  do {
    const auto some = left.first(std::min(kAtOnce, left.size()));
    left = left.subspan(some.size());
    const Channel& channel = left.empty() || stored.revision == 0 ? after : stored.channel;
    const std::optional<std::int64_t> revision = orders_.put_together(
        some, {key_of_channel(after.name()), stored.revision, store::versioned(channel)});
    if (!revision) return false;
    stored = {channel, *revision};
  } while (!left.empty());
  return true;
}

std::vector<Channel> Channels::list() {
  std::vector<Channel> channels;
  for (const auto& [name, stored] : read_channels()) channels.push_back(stored.channel);
  return channels;
}

Channel Channels::put(const std::string& name, const Channel::Terms& terms,
                      const Headend& headend) {
  Channel wanted;
  wanted.set_name(canonical(name));
  *wanted.mutable_terms() = checked(wanted.name(), terms);
  while (true) {
    Snapshot all = read_all();
    Stored stored = all.channels[wanted.name()];
    if (all.channels.size() > kMost) throw Error("a cluster may have {} channels at most", kMost);
    for (const auto& [other_name, other] : all.channels) {
      if (other_name != wanted.name()) refuse_a_shared_port(wanted, other.channel);
    }
    Channel after = all.latest(wanted.name());
    after.set_name(wanted.name());
    const std::int64_t last_given = after.terms().given_ms();
    wanted.mutable_terms()->set_given_ms(last_given);
    if (wanted.terms().SerializeAsString() != after.terms().SerializeAsString()) {
      *after.mutable_terms() = wanted.terms();
      after.mutable_terms()->set_given_ms(std::max(last_given + 1, capture::ms_of(now_())));
    }
    after = all.dealt(after, headend);
    Changes changes = apply_guide(after, {}, all.unfinished[after.name()], {}, now_());
    if (write(stored, after, std::move(changes), all.revisions)) return after;
  }
}

bool Channels::remove(const std::string& name) {
  for (bool was_there = false;; was_there = true) {
    Snapshot all = read_all();
    const auto found = all.channels.find(canonical(name));
    if (found == all.channels.end()) return was_there;
    Stored& stored = found->second;
    const Channel channel = stored.channel;
    if (!write(stored, channel, withdraw_all(all.unfinished[channel.name()], now_()),
               all.revisions)) {
      continue;
    }
    const store::Json key = store::one_key(key_of_channel(channel.name()));
    const store::Json erase =
        store::when({store::last_changed(key, stored.revision)}, {store::erase(key)});
    if (store::held(client_->commit({erase}).results.at(0))) return true;
  }
}

Loaded Channels::load(std::string_view xmltv, const Headend& headend) {
  const std::vector<Channel> channels = list();
  if (channels.empty()) throw Error("there is no channel: see `kvod channel add`");
  std::set<std::string> guide_ids;
  for (const Channel& channel : channels) guide_ids.insert(channel.terms().guide_id());
  const Guide guide = read_xmltv(xmltv, guide_ids);
  Loaded loaded{.faults = guide.faults};
  Snapshot all = read_all();
  for (const Channel& channel : channels) {
    const auto listed = guide.channels.find(channel.terms().guide_id());
    if (listed == guide.channels.end()) {
      loaded.unlisted.push_back(channel.name());
      continue;
    }
    if (const Listing& last = listed->second.back();
        capture::date_of_ms(last.starts_ms()) > now_() + kFurthestAhead) {
      loaded.faults.push_back(
          fmt::format("programmes of \"{}\" that are over {} days ahead are left out, up to \"{}\"",
                      channel.name(), kFurthestAhead.count(), last.title()));
    }
    for (; all.channels.contains(channel.name()); all = read_all()) {
      Stored& stored = all.channels.at(channel.name());
      Channel after = all.dealt(all.latest(channel.name()), headend);
      const Taken taken = find_taken(after, listed->second);
      const Changes changes =
          apply_guide(after, listed->second, all.unfinished[channel.name()], taken, now_());
      if (!write(stored, after, changes, all.revisions)) continue;
      const std::size_t withdrawn = std::ranges::count_if(
          changes.amended, [](const Order& order) { return order.programme().withdrawn(); });
      loaded.added += changes.added.size();
      loaded.withdrawn += withdrawn;
      loaded.amended += changes.amended.size() - withdrawn;
      break;
    }
  }
  return loaded;
}

// Whoever comes first at a channel has done the same. The orders are read only if some are due.
void Channels::order_past_the_guides() {
  const auto is_due = [this](auto each) {
    return !order_past_the_guide(each.second.channel, now_()).empty();
  };
  if (std::ranges::none_of(read_channels(), is_due)) return;
  Snapshot all = read_all();
  for (auto& [name, stored] : all.channels) {
    Channel after = all.latest(name);
    Changes changes = order_past_the_guide(after, now_());
    write(stored, after, std::move(changes), {});
  }
}

}  // namespace kvod::guide
