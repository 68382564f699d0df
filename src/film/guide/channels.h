#pragma once

#include "film/capture/desk.h"
#include "film/guide/schedule.h"

namespace kvod::guide {

inline constexpr std::uint32_t kLongestPad = 3600;  // in seconds
inline constexpr double kMostDaysKept = 36'600;

// What a channel's orders take from the cluster file.
struct Headend {
  capture::Recorders recorders;
  double stream_kbps = 0;
  std::string zone;
};

// Counts of orders. One that is moved counts as withdrawn and as added.
struct Loaded {
  std::size_t added = 0;
  std::size_t amended = 0;
  std::size_t withdrawn = 0;
  std::vector<std::string> unlisted;  // channels of which the guide has no programme
  std::vector<std::string> faults;    // as in Guide
};

// Throws UsageError unless a channel may have them. Returns the terms in their canonical form.
Channel::Terms checked(const std::string& name, Channel::Terms terms);

// The channels in the store, and their orders. Every call blocks, throws Error, and may be
// repeated after a failure.
class Channels {
 public:
  static constexpr std::size_t kMost = 1000;

  // `now` is the store's date.
  Channels(const store::StoreConfig& config, std::function<Date()> now, std::stop_token stop = {});
  ~Channels();

  std::vector<Channel> list();  // by name
  // Adds one, or gives new terms to one and to its programmes that have yet to begin.
  Channel put(const std::string& name, const Channel::Terms& terms, const Headend& headend);
  bool remove(const std::string& name);  // false if there is none
  Loaded load(std::string_view xmltv, const Headend& headend);
  void order_past_the_guides();

 private:
  struct Stored {
    Channel channel;
    std::int64_t revision = 0;
  };
  struct Snapshot;

  std::map<std::string, Stored> read_channels();
  Snapshot read_all();
  Taken find_taken(const Channel& channel, std::span<const Listing> listings);
  bool write(Stored& stored, const Channel& after, Changes changes,
             const std::map<std::uint64_t, std::int64_t>& revisions);

  store::StoreConfig config_;
  std::function<Date()> now_;
  std::unique_ptr<store::Client> client_;
  capture::Orders orders_;
};

}  // namespace kvod::guide
