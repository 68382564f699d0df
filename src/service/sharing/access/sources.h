#pragma once

#include "service/sharing/access/film.h"

// The merge rule at the servers' hop. Viewers are served foremost first. Each takes every block
// that it lacks from the nearest source ahead that is within its reach and will have the block
// anyway, and leads a stream of its own for the rest.
namespace kvod::sharing {

inline bool covers(const BlockSet& all, const BlockSet& some) {
  return std::ranges::all_of(
      some, [&](BlockRange run) { return all.first_absent(run.from) >= run.until; });
}

// One viewer, as the rule sees it.
struct Reader {
  Phase need;
  Phase room;  // following a source beyond this costs the node the film between
  BlockSet lacking;
  Seconds reach = 0;          // for a stream that will end
  Seconds lasting_reach = 0;  // for a stream that runs to the end of the film
  Seconds held_reach = 0;     // for film that the node has now
  std::optional<bool> leads;  // as advised
  bool joins = true;          // otherwise it follows only what the node has subscribed to
  std::optional<int> beside;  // the source of a neighbor whose stream on the plant it shares

  // A box is on few streams at once, so a patch from far ahead would mostly wait at the node.
  Phase patch_room() const { return std::min(room, need + kAlwaysUsefulRoom); }

  // For a viewer who is only starting. It keeps all that the node has for it, and adds nothing.
  void join_nothing() {
    leads.reset();
    joins = false;
    reach = lasting_reach = held_reach;
  }
};

// A stream that the node could take film from, or has yet to have opened.
struct Source {
  Phase phase;
  ServerId server{};
  StreamId stream{};
  BlockSet offered;  // these will be sent whether or not the next reader takes them
  BlockSet subscribed;
  BlockSet granted;
  // What the readers so far take from it, and for which of that they have no other source.
  BlockSet wanted;
  BlockSet leading;
  ViewerId sole_reader{};
};

// Some of a reader's blocks, and where they come from.
struct Draw {
  static constexpr int kHeld = -1;
  static constexpr int kNew = -2;

  int source = kHeld;
  Phase phase = Phase::already();
  BlockSet blocks;
  bool leads = false;
};
using Supply = absl::InlinedVector<Draw, 3>;

class Sources {
 public:
  // `affordable` is the most film that the node can hold for a merge that has yet to begin.
  Sources(const Film& film, Seconds affordable, Time now);
  // Only those within the reach of one reader who joins nothing. A busy title has thousands more.
  Sources(const Film& film, const Reader& reader, Time now);

  Supply choose(const Reader& reader) const;
  // Only from what is held or granted, at whatever cost.
  Supply make_do(const Reader& reader) const;
  // For a viewer who has stopped: whatever is held or passes of these blocks.
  Supply glean(BlockSet blocks, Phase need, bool joins) const;

  // Those of its blocks that are held or granted. An order may yet be denied.
  BlockSet sure(const Draw& draw) const;
  bool is_granted(const Supply& supply) const;
  bool is_subscribed(const Supply& supply) const;
  bool opens_a_stream(const Supply& supply) const;
  // If it is `firm`, those who come after can count on it.
  void adopt(Supply& supply, ViewerId reader, bool firm = true);

  // The pieces that it has handled so far.
  std::size_t work() const { return work_; }
  const BlockSet& held() const { return held_; }
  const BlockSet& kept() const { return kept_; }
  const std::vector<Source>& all() const { return sources_; }
  // The source that this feed is a subscription to, if it is for play.
  const Source* of(const Feed& feed) const;

 private:
  // A run of blocks that a reader could have at no cost in streams.
  struct Link {
    int source;
    BlockRange blocks;
    bool begun;  // the node is taking it already
  };
  using Links = absl::InlinedVector<Link, 16>;

  // Of the node's own feeds.
  Sources(const Film& film, Band band, Time now);

  int add(Phase phase, ServerId server, StreamId stream);
  int find(ServerId server, StreamId stream, Phase phase) const;
  std::span<const int> between(Phase least, Phase most) const;
  Phase last_to_bring(BlockRange blocks) const;
  bool is_in_reach(const Source& source, const Reader& reader, Phase room, Seconds reach) const;
  void follow_to_the_end(const Reader& reader, BlockSet& rest, Supply& supply) const;
  Links links_of(const Reader& reader, BlockRange within) const;
  void chain(const Links& links, const Reader& reader, BlockSet& rest, Supply& supply) const;
  void lead(const Reader& reader, BlockSet& rest, Supply& supply) const;
  BlockIndex shortest_hole(const Reader& reader) const;
  BlockSet own_blocks(const Reader& reader) const;
  void take(int source, const BlockSet& blocks, bool leads, BlockSet& rest, Supply& supply) const;

  const Film& film_;
  Seconds affordable_ = 0;
  Time now_;
  BlockSet held_;
  BlockSet kept_;  // those of them that stay in any case
  std::vector<Source> sources_;
  std::vector<int> by_phase_;
  std::vector<Phase> phases_;  // of those, to search
  mutable std::size_t work_;
};

}  // namespace kvod::sharing
