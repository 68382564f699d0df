#include "operate/office/channels.h"

#include "film/capture/cut/format.h"
#include "operate/cluster/credentials.h"
#include "service/store/etcd/agreed_clock.h"

namespace kvod::office {
namespace {

guide::Channels channels_of(const cluster::Cluster& cluster) {
  const store::StoreConfig config = cluster::store_config(cluster);
  const Date agreed = store::ask_date(config, std::chrono::seconds(3)).value_or(store::date_now());
  return {config, [behind = agreed - store::date_now()] { return store::date_now() + behind; }};
}

guide::Headend headend_of(const cluster::Cluster& cluster) {
  return {recorders_of(cluster), cluster.budgets.bitrate_kbps,
          ingest::zone_of_licences(
              {.store = cluster::store_config(cluster), .time_zone = cluster.time_zone})};
}

Json describe_channel(const guide::Channel& channel) {
  const guide::Channel::Terms& terms = channel.terms();
  Json recorders = Json::array();
  for (const guide::Channel::Feed& feed : channel.feeds()) {
    recorders.push_back(fmt::format("recorder:{}", feed.recorder()));
  }
  const std::int64_t until = channel.guide_until_ms();
  return {{"name", channel.name()},
          {"urls", std::vector(terms.urls().begin(), terms.urls().end())},
          {"guide_id", terms.guide_id()},
          {"keep_days", terms.keep_days()},
          {"labels", std::vector(terms.labels().begin(), terms.labels().end())},
          {"protect", terms.protect()},
          {"pad_before_s", terms.pad_before_s()},
          {"pad_after_s", terms.pad_after_s()},
          {"recorders", recorders},
          {"guide_until", until == 0 ? Json() : Json(iso_date(capture::date_of_ms(until)))}};
}

}  // namespace

capture::Recorders recorders_of(const cluster::Cluster& cluster) {
  capture::Recorders recorders;
  for (const cluster::Node& node : cluster.all(cluster::Role::kRecorder)) {
    recorders[node.name.id] = {node.address.ip, node.site};
  }
  return recorders;
}

Json list_channels(const cluster::Cluster& cluster) {
  Json list = Json::array();
  for (const guide::Channel& channel : channels_of(cluster).list()) {
    list.push_back(describe_channel(channel));
  }
  return list;
}

Json put_channel(const cluster::Cluster& cluster, const std::string& name,
                 const guide::Channel::Terms& terms) {
  return describe_channel(channels_of(cluster).put(name, terms, headend_of(cluster)));
}

bool remove_channel(const cluster::Cluster& cluster, const std::string& name) {
  return channels_of(cluster).remove(name);
}

Json load_guide(const cluster::Cluster& cluster, std::string_view xmltv) {
  const guide::Loaded loaded = channels_of(cluster).load(xmltv, headend_of(cluster));
  return {{"ordered", loaded.added},
          {"corrected", loaded.amended},
          {"withdrawn", loaded.withdrawn},
          {"channels_not_listed", loaded.unlisted},
          {"left_out", loaded.faults}};
}

}  // namespace kvod::office
