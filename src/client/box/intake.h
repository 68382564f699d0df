#pragma once

#include <vector>

#include "client/box/course.h"
#include "client/box/reception.h"
#include "protocol/transport/reassembly.h"
#include "protocol/wire/session.pb.h"

namespace kvod::box {

// Turns packets into blocks, and says what to ask the node for: lost packets, blocks that have
// not come in time, and a scan's pictures.
class Intake final : private transport::Reassembler::Owner {
 public:
  // Needs that are further off than this are of no interest yet.
  static constexpr Duration kHorizon = std::chrono::milliseconds(1800);

  // Unless it `keeps_payloads`, its blocks are hollow.
  Intake(const Title& title, ClientBuffer& buffer, bool keeps_payloads, std::uint32_t line_kbps);

  // The block that these packets have made whole, if any.
  wire::BlockRef receive(Time now, Address from, const wire::Packets& packets) {
    reassembler_.receive(now, from, packets);
    return std::move(assembled_);
  }

  void expect(const Outlook& outlook, Needs needs);
  // A grant or a move: the node has only now begun to send, and knows of no earlier ask.
  void restart(Time now);

  struct Asks {
    wire::Fetch fetch;
    int copies = 1;
  };
  // Nothing is asked for that may only be waiting behind the film that `reception` has seen.
  // Nor is a node that `is_late` asked for a block that it has not passed over, while film comes.
  Asks take_asks(Time now, const Reception& reception, bool is_late);
  Time deadline() const { return std::min(next_ask_, reassembler_.deadline()); }

  bool lacking() const { return !missing_.empty(); }
  bool lacks_before(Time time) const;  // a piece that is due by then
  std::optional<Piece> first_lacking() const;
  // Film is needed soon, and what has come falls short of normal speed by more than a server's
  // failover explains.
  bool starving(Time now) const { return now >= starves_at(); }
  Time starves_at() const;

  // Block after block has had to be asked for, so no stream is bringing this stretch of the film.
  bool living_on_repairs() const { return fetched_in_a_row_ >= 2; }
  void count_afresh() { fetched_in_a_row_ = 0; }

  const Needs& needs() const { return needs_; }
  const Outlook& outlook() const { return outlook_; }
  const transport::ReassemblyCounters& counters() const { return reassembler_.counters(); }
  // How long the line has lately taken for one. None if the line's rate is not known.
  Duration large_block_on_line() const { return large_block_on_line_; }

 private:
  struct Missing {
    Piece piece;
    Time ask_after;
    Time noticed;  // or last asked for
    int asks = 0;
  };

  bool wants(Time now, const wire::BlockName& name) override;
  bool urgent(Time now, const wire::BlockName& name) override;
  void assembled(Time now, wire::BlockRef block) override;

  void suspect_holes_before(Time now, BlockIndex block);
  void ask_for_needs(Time now, const Reception& reception, bool is_late, Asks& asks);
  void ask_for_suspects(Time now, const Reception& reception, wire::Fetch& fetch);
  Time short_since() const;
  bool needed(Piece piece) const;
  bool under_way(Piece piece) const;

  const Title& title_;
  ClientBuffer& buffer_;
  std::uint32_t line_kbps_;  // 0 if it is not known
  Duration patience_;        // with a silence, before a whole block is asked for
  Duration large_block_on_line_{};
  Duration block_on_line_{};  // the time that the last block of play took of that
  transport::Reassembler reassembler_;
  wire::BlockRef assembled_;

  Outlook outlook_;
  Needs needs_;
  std::vector<Missing> missing_;
  std::vector<Need> suspects_;  // passed over by their stream; each is asked for once, when due
  Time progress_;               // when a needed block last began or became whole
  Time fed_until_;              // each needed block that comes moves it on by its length
  int fetched_in_a_row_ = 0;
  Time lacking_since_ = kNever;
  Time next_ask_ = kNever;
};

}  // namespace kvod::box
