#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/box/decoder.h"
#include "client/box/observer.h"
#include "protocol/wire/network.h"

namespace kvod {
class Footprint;
}

namespace kvod::box {

// A key that was long on its way is obeyed, but shows only where the viewer was when it was
// pressed.
struct Keys {
  Duration late_by{};

  bool are_late() const { return late_by > Duration{}; }
};

inline constexpr int kMinScanSpeed = 2;
inline constexpr int kMaxScanSpeed = 32;
// For `open` and `jump`. A film that is not being recorded then opens at its beginning.
inline constexpr FrameIndex kLiveEdge = std::numeric_limits<FrameIndex>::max();

// How long this machine has been suspended since it booted. The steady clock does not count that.
Duration time_suspended();

struct Options {
  std::string token;                  // the subscriber's, as `kvod token` prints it
  std::vector<Address> access_nodes;  // the home node first; it tells the box of the rest
  std::uint64_t seed = 0;             // names its sessions, so it must differ after a reboot
  Seconds buffer = 44;                // all the film that it may hold, in seconds of one stream
  Seconds save_every = 10;
  Seconds patience = 15;     // for an opening, which is then refused
  bool keep_bytes = true;    // otherwise a block's bytes are dropped once they have been inspected
  bool every_frame = false;  // wake for each frame and report it as it is presented
  bool borrows = false;      // from an owner that keeps the film of many; see Observer::has
  // Otherwise it counts each block's packets and drops their payloads, so Observer::inspect sees no
  // bytes. Only for load tests, where it saves a quarter of a box's processor time.
  bool opens_blocks = true;
  std::optional<Decoder> decoder;  // if there is one, the owner must call `showing`
  // For a player at a distance, with a buffer of unknown depth: the saved position is only ever
  // what the owner has given to `reached`, and until then it stays what it was. Controls are the
  // owner's own doing, so only `key_pressed` shows that a viewer is there.
  bool owner_names_place = false;
  // For a player that may pause or vanish unseen: the screen counts against the household's limit
  // only by the owner's calls of `player_plays`. The film's end then leaves the grant open.
  bool owner_proves_play = false;
  // For a player that may be far behind: the box pauses at the last frame, and its owner closes it.
  bool waits_at_end = false;
  // For an owner that is full: only a screen whose viewing is still open is admitted.
  bool takes_no_newcomer = false;
  // For an owner that sends the film to another device unencrypted: a protected film is refused.
  bool passes_film_on_clear = false;
  // All the time for which the owner's clock has stood still. Null if it never does.
  std::function<Duration()> time_asleep = time_suspended;
  VideoSupport video;  // a title that needs more is refused at the opening
  // What its line carries and what may wait for that line, in whole Ethernet frames. Nodes pace the
  // box to these. With 0 they assume 8 times the cluster's bit rate, and 64 KB.
  std::uint32_t line_kbps = 0;
  std::uint32_t queue_kb = 0;
  // For kvod's own gateway, which reads the catalog too, and so is fenced by the cluster's level.
  bool is_part_of_cluster = false;
};

// How a viewing goes on in a new session, in this box or in another with the same screen's token.
struct Reopening {
  TitleId title{};
  std::string grant;          // from Observer::granted; with none, the viewer is a newcomer
  bool only_if_open = false;  // an ended grant is refused, where it would make a newcomer
};

enum class Opening : std::uint8_t {
  kChosen,
  // The owner takes up a session that was lost, and the viewer may be long gone. No place is saved
  // until a key other than pause is pressed, or the picture has gone on for 2 s. With no
  // frame it goes on from the screen's own place.
  kReconnect,
};

// What a player at a distance has said of this session, in all.
struct PlayerFigures {
  std::optional<FrameIndex> frames_watched;
  std::optional<std::uint32_t> stalls;
};

enum class State : std::uint8_t {
  kIdle,      // never opened, refused or closed
  kOpening,   // not yet admitted
  kStarting,  // admitted, and waiting for the first frame
  kPlaying,
  kPaused,
  kScanning,
  kInterrupted,
};

struct Counters {
  std::uint64_t malformed = 0;  // datagrams, and blocks that would not open
  std::uint64_t strays = 0;     // media packets from senders outside the hub
  std::uint64_t fetches = 0;    // datagrams that asked for repair or for a missing block
  std::uint64_t mended = 0;     // packets rebuilt from parity
  std::uint64_t fenced = 0;     // saves that were overtaken by another session, or barred
  Seconds buffer_peak = 0;
};

// One set-top box, watching one film at a time. It needs an address of its own on `network`.
// Destroying it is a power cut: it leaves its groups and tells nobody.
class Box final : public wire::Endpoint {
 public:
  // Throws Error if the token is malformed.
  Box(Options options, wire::Network& network, Observer& observer);
  ~Box() override;

  // With no frame it resumes from the store. Answered by `admitted` or `refused`, and the box is
  // then free to open again. Whatever it was doing is forgotten, but for the saves that wait.
  void open(Time now, std::string title, std::optional<FrameIndex> frame,
            Opening opening = Opening::kChosen);
  // The same for one title, whatever it is called now, and even if it has been retired or replaced.
  void reopen(Time now, Reopening reopening, std::optional<FrameIndex> frame,
              Opening opening = Opening::kChosen);

  // Controls do nothing unless the viewer is admitted. Positions are clamped to the film, or
  // to its live edge, from which a scan too plays on. A pause takes effect at once; the others when
  // their first frame is ready, unless overtaken.
  void play(Time now);
  void pause(Time now);
  void scan(Time now, int speed);      // 2 to 32, either sign; throws Error otherwise
  void skip(Time now, Seconds by);     // from the target of a waiting seek, or else the picture
  void jump(Time now, FrameIndex to);  // a skip or jump plays on, even from a pause
  void bookmark(Time now);
  void remove_bookmark(Time now, FrameIndex frame);
  // The reason goes on record. kEnd finishes the film, unless the owner names the place.
  void close(Time now, CloseReason reason = CloseReason::kQuit);

  // Asks for the "continue watching" list, in any state. Answered by `listed`.
  void list_unfinished(Time now);
  // Goes on under a new token, in any state, with no break. Throws Error if it is malformed, or is
  // for another subscriber or screen.
  void renew_token(const std::string& token);

  // With Options::decoder: this frame is on the screen now. Controls and saves act on the last one
  // named, and its clock paces the library's. One not presented since the last effect is ignored.
  void showing(Time now, FrameIndex frame);
  // With Options::owner_names_place: what the next saves say. It changes nothing else. `at` is when
  // the player got there, if that was not just now.
  void reached(Place place, std::optional<Time> at = {});
  // A viewer is at the screen, so its place counts for the whole household. Every control says as
  // much, unless the owner names the place.
  void key_pressed(Time now);
  // Play goes on by itself after a break that the box could not see. Until a key is pressed, the
  // place counts only for this screen.
  void left_alone();
  // The same for a break so short that the viewer has probably stayed. The place counts for the
  // household unless another screen has played since the break began.
  void interrupted(Time since);
  void set_keys(Keys keys);  // for the controls that follow
  // The close that follows is the viewer's own act, as one with CloseReason::kQuit always is.
  void viewer_leaves();
  // Asks the store for the places and bookmarks, once admitted. Answered by `recalled`.
  void recall(Time now);
  // The owner has given its player this much film in all, which the record then counts as sent.
  void delivered(FrameIndex frames);
  // With Options::owner_proves_play: the player has just shown that it is playing.
  void player_plays(Time now);
  // The same, by taking film, as it would in a pause too. It gives way to screens that surely play.
  void player_fetches(Time now);
  // With Options::owner_names_place, the record has no other figures than these.
  void player_reported(PlayerFigures figures);
  // Forgets the film that it holds, for an owner that took the bytes from `inspect` and has lost
  // them.
  void discard_film();
  // Pauses, and goes on with another of Title::variants in the same session, which is never
  // refused. Play or a jump then brings that asset's film.
  void switch_to(Time now, TitleId asset);

  State state() const;
  bool command_waits() const;
  // Idle, and its last saves have been acknowledged or given up: it may be destroyed.
  bool finished() const;
  // The session is closed, and its viewing is not. Closing it again, with kQuit, ends that too.
  bool keeps_grant() const;
  // After a refusal by a busy cluster: when to open the title again. Until then the box itself
  // repeats the refusal, and spares the cluster.
  Time retry_at() const;
  const Title* title() const;           // null until it is described
  FrameIndex position(Time now) const;  // the frame on the screen
  // The furthest frame that it could play now, while the programme is being recorded.
  std::optional<FrameIndex> live_edge(Time now) const;
  Counters counters() const;
  // Home first, as the nodes last told it: worth storing, as Options::access_nodes after a reboot.
  std::vector<Address> access_nodes() const;

  // For an owner of thousands: adds the memory that most calls use.
  void outline(Footprint& footprint) const;
  // For the same: `deadline`, if the node's beacons go on coming unchanged. Until then the owner
  // may keep them, and hand them over with their times before its next call.
  Time deadline_amid_beacons() const;

  void receive(Time now, Address from, ByteView datagram) override;
  void receive_packets(Time now, Address from, const wire::Packets& packets) override;
  void advance(Time now) override;
  Time deadline() const override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvod::box
