#include "film/recording/chunk_log.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/core/error.h"
#include "base/os/entropy.h"
#include "film/media/asset.h"
#include "film/recording/mends.h"

namespace kvod::recording {
namespace {

namespace endian = boost::endian;

// A log that begins in this version has had its seat from the first block.
constexpr std::uint32_t kVersionBeforeSeats = 1;

struct Header {
  endian::big_uint32_t version = 2;
  endian::big_uint32_t record = 0;
  endian::big_int32_t block = 0;
  endian::big_uint32_t bytes = 0;  // of the chunk that follows
  endian::big_uint64_t ballot = 0;
  endian::big_uint64_t chunk_checksum = 0;
  endian::big_uint64_t checksum = 0;  // of all the fields above
};
static_assert(sizeof(Header) == 40);

std::uint64_t checksum_of(const Header& header) {
  return media::checksum_of(
      {reinterpret_cast<const std::uint8_t*>(&header), offsetof(Header, checksum)});
}

Header header_in(ByteView bytes) {
  Header header;
  std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
  return header;
}

// The offset of the first sound one from there on.
std::optional<std::uint64_t> find_header(const Medium& medium, std::uint64_t from) {
  constexpr std::uint64_t kAtOnce = 1 << 20;
  for (const std::uint64_t size = medium.size(); from + sizeof(Header) <= size;) {
    const Bytes bytes = medium.read(from, std::min(kAtOnce, size - from));
    for (ByteView rest = bytes; rest.size() >= sizeof(Header); rest = rest.subspan(1), ++from) {
      const Header header = header_in(rest);
      if (header.checksum == checksum_of(header)) return from;
    }
  }
  return std::nullopt;
}

bool is_a_block(BlockIndex block) { return block >= 0 && block < media::AssetIndex::kMaxBlocks; }

Reply reply_with(Reply::Verdict verdict, std::uint64_t ballot = 0) {
  Reply reply;
  reply.set_verdict(verdict);
  reply.set_ballot(ballot);
  return reply;
}

Chunk as_asked(const Request& request, Chunk chunk) {
  if (request.kind() == Request::LOOK) {
    chunk.clear_play();
    chunk.clear_scan();
  }
  return chunk;
}

}  // namespace

ChunkLog::ChunkLog(std::unique_ptr<Medium> medium)
    : medium_(std::move(medium)), incarnation_(os::fresh_seed()), may_be_old_(medium_->size() > 0) {
  recover();
}

// Each record was synced before the next began, so only the last can be torn. A damaged one costs
// no other, since this may be their only copy.
void ChunkLog::recover() {
  const std::uint64_t size = medium_->size();
  while (end_ + sizeof(Header) <= size) {
    const Header header = header_in(medium_->read(end_, sizeof(Header)));
    if (header.checksum != checksum_of(header)) {
      const std::optional<std::uint64_t> next = find_header(*medium_, end_ + sizeof header);
      if (!next) return;
      end_ = *next;
      continue;
    }
    if (header.version < kVersionBeforeSeats || header.version > Header().version ||
        header.record > raw(Record::kMend) || !is_a_block(header.block)) {
      throw Error("the recording has a format that this program does not read");
    }
    const Place place{end_ + sizeof header, header.bytes, header.chunk_checksum};
    const std::uint64_t next = place.offset + place.bytes;
    if (next > size || (next == size && media::checksum_of(medium_->read(
                                            place.offset, place.bytes)) != place.checksum)) {
      return;
    }
    if (end_ == 0 && header.version == kVersionBeforeSeats) votes_from_ = 0;
    apply(static_cast<Record>(header.record.value()), header.block, header.ballot, place);
    end_ = next;
  }
}

Reply ChunkLog::answer(const Request& request) {
  Reply reply;
  if (!is_a_block(request.block())) return reply;
  if (request.kind() == Request::LOOK || request.kind() == Request::FETCH) {
    reply = tell_chosen(request).value_or(reply);
    if (std::optional<Chunk> mend = read_mend(request.block())) {
      *reply.mutable_mend() = as_asked(request, *std::move(mend));
    }
  } else if (request.kind() == Request::MEND) {
    reply = take_mend(request);
  } else if (request.kind() == Request::NTH_MEND) {
    reply = tell_nth_mend(request.block());
  } else if (request.kind() == Request::RECALL) {
    const std::scoped_lock writing(writing_);
    if (note_) *reply.mutable_chunk() = read_at(*note_).value_or(Chunk());
  } else {
    const std::scoped_lock writing(writing_);
    if (request.kind() != Request::TEACH && request.term() < term_) {
      throw Error("the recording's voters have changed");
    }
    if (request.term() > term_) {
      Request newer;
      newer.set_ballot(request.term());
      write(Record::kTerm, newer);
    }
    if (request.kind() == Request::ROLL_CALL) {
      reply = answer_roll_call(request);
    } else if (request.kind() == Request::UNSEAT) {
      write(Record::kUnseated, request);
    } else if (request.kind() != Request::SEAT) {
      std::optional<Reply> chosen = tell_chosen(request);
      reply = chosen ? *std::move(chosen) : vote(request);
    } else if (request.ballot() == incarnation_) {
      write(Record::kSeated, request);
      reply = reply_with(Reply::GRANTED);
    }
  }
  const std::scoped_lock lock(mutex_);
  reply.set_chosen_until(chosen_.hull().until);
  reply.set_may_be_old(may_be_old_);
  if (votes_from_) reply.set_votes_from(*votes_from_);
  return reply;
}

// It needs no seat and no term, since no viewer is shown a mend before all have been compared.
Reply ChunkLog::take_mend(const Request& request) {
  const std::scoped_lock writing(writing_);
  const std::optional<Chunk> kept = read_mend(request.block());
  if (!kept || has_more(request.chunk().cursor(), kept->cursor())) write(Record::kMend, request);
  return reply_with(Reply::GRANTED);
}

Reply ChunkLog::tell_nth_mend(std::size_t number) const {
  std::unique_lock lock(mutex_);
  if (number >= mended_.size()) return reply_with(Reply::ABSTAINS, incarnation_);
  Reply reply = reply_with(Reply::GRANTED, incarnation_);
  reply.set_mended_block(mended_[number]);
  lock.unlock();
  if (std::optional<Chunk> mend = read_mend(reply.mended_block())) {
    *reply.mutable_mend() = *std::move(mend);
  }
  return reply;
}

std::optional<Chunk> ChunkLog::read_mend(BlockIndex block) const {
  const std::optional<Place> place = slot_of(block).mend;
  return place ? read_at(*place) : std::nullopt;
}

Reply ChunkLog::answer_roll_call(const Request& request) {
  if (request.has_chunk()) {
    const std::optional<Chunk> kept = note_ ? read_at(*note_) : std::nullopt;
    if (!kept || kept->note() != request.chunk().note()) write(Record::kNote, request);
  }
  return reply_with(may_vote_on(request.block()) ? Reply::GRANTED : Reply::ABSTAINS, incarnation_);
}

bool ChunkLog::may_vote_on(BlockIndex block) const {
  const std::scoped_lock lock(mutex_);
  if (!votes_from_ || block < *votes_from_) return false;
  const BlockRange earlier{*votes_from_, block};
  return earlier.size() - (chosen_ & earlier).size() <= kMostLacking;
}

bool ChunkLog::is_seated() const {
  const std::scoped_lock lock(mutex_);
  return votes_from_.has_value();
}

void ChunkLog::unseat() {
  const std::scoped_lock writing(writing_);
  if (is_seated()) write(Record::kUnseated, {});
}

std::optional<Reply> ChunkLog::tell_chosen(const Request& request) {
  std::optional<Chunk> chunk = read(request.block());
  if (!chunk) return std::nullopt;
  Reply reply = reply_with(Reply::CHOSEN);
  *reply.mutable_chunk() = as_asked(request, *std::move(chunk));
  return reply;
}

Reply ChunkLog::vote(const Request& request) {
  const BlockIndex block = request.block();
  if (request.kind() == Request::TEACH) {
    write(Record::kTaught, request);
    return reply_with(Reply::CHOSEN);
  }
  std::unique_lock lock(mutex_);
  voting_on_ = std::max(voting_on_, block);
  lock.unlock();
  const Slot slot = slot_of(block);
  if (!may_vote_on(block) || slot.damaged) return {};

  if (request.kind() == Request::COMMIT) {
    if (!slot.chunk || slot.accepted < request.ballot()) return {};
    write(Record::kCommitted, request);
    return reply_with(Reply::CHOSEN);
  }
  if (request.ballot() < slot.promised) return reply_with(Reply::OUTBID, slot.promised);
  if (request.kind() == Request::ACCEPT) {
    write(Record::kAccepted, request);
    return reply_with(Reply::GRANTED);
  }
  if (request.kind() != Request::PREPARE) return {};
  Reply reply = reply_with(Reply::GRANTED, slot.accepted);
  if (slot.chunk) {
    std::optional<Chunk> accepted = load(block, *slot.chunk);
    if (!accepted) return {};
    *reply.mutable_chunk() = *std::move(accepted);
  }
  write(Record::kPromised, request);
  return reply;
}

void ChunkLog::write(Record record, const Request& request) {
  const bool has_chunk = record == Record::kAccepted || record == Record::kTaught ||
                         record == Record::kNote || record == Record::kMend;
  const std::size_t bytes = has_chunk ? request.chunk().ByteSizeLong() : 0;
  Bytes out(sizeof(Header) + bytes);
  const std::span chunk = std::span(out).subspan(sizeof(Header));
  if (has_chunk) request.chunk().SerializeWithCachedSizesToArray(chunk.data());
  Header header{.record = raw(record),
                .block = request.block(),
                .bytes = static_cast<std::uint32_t>(bytes),
                .ballot = request.ballot(),
                .chunk_checksum = media::checksum_of(chunk)};
  header.checksum = checksum_of(header);
  std::memcpy(out.data(), &header, sizeof header);
  medium_->append(end_, out);
  apply(record, request.block(), request.ballot(),
        {end_ + sizeof header, header.bytes, header.chunk_checksum});
  end_ += out.size();
}

void ChunkLog::apply(Record record, BlockIndex block, std::uint64_t ballot, Place place) {
  const std::scoped_lock lock(mutex_);
  if (record == Record::kSeated) votes_from_ = block;
  if (record == Record::kUnseated) votes_from_.reset();
  if (record == Record::kTerm) term_ = ballot;
  if (record == Record::kNote) note_ = place;
  if (record == Record::kMend) {
    slots_[block].mend = place;
    mended_.push_back(block);
  }
  if (record > Record::kTaught) return;
  Slot& slot = slots_[block];
  slot.promised = std::max(slot.promised, ballot);
  if (record == Record::kAccepted) slot.accepted = ballot;
  if (record == Record::kAccepted || record == Record::kTaught) {
    slot.chunk = place;
    slot.damaged = false;
  }
  // The record of the chunk that was committed may have been lost to damage.
  if (record == Record::kCommitted && slot.accepted < ballot) slot.damaged = true;
  if (record >= Record::kCommitted && slot.chunk && !slot.damaged) chosen_.insert(block);
}

std::optional<Chunk> ChunkLog::read(BlockIndex block) {
  const std::optional<Place> place = has(block) ? slot_of(block).chunk : std::nullopt;
  return place ? load(block, *place) : std::nullopt;
}

std::optional<Chunk> ChunkLog::read_at(Place place) const {
  const Bytes bytes = medium_->read(place.offset, place.bytes);
  if (Chunk chunk; media::checksum_of(bytes) == place.checksum &&
                   chunk.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return chunk;
  }
  return std::nullopt;
}

std::optional<Chunk> ChunkLog::load(BlockIndex block, Place place) {
  if (std::optional<Chunk> chunk = read_at(place)) return chunk;
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_[block];
  // It may have been mended meanwhile.
  if (slot.chunk.value_or(place).offset == place.offset) {
    slot.damaged = true;
    chosen_.erase(BlockRange{block, block + 1});
  }
  return std::nullopt;
}

ChunkLog::Slot ChunkLog::slot_of(BlockIndex block) const {
  const std::scoped_lock lock(mutex_);
  const auto found = slots_.find(block);
  return found == slots_.end() ? Slot{} : found->second;
}

bool ChunkLog::has(BlockIndex block) const {
  const std::scoped_lock lock(mutex_);
  return chosen_.contains(block);
}

BlockSet ChunkLog::chosen() const {
  const std::scoped_lock lock(mutex_);
  return chosen_;
}

BlockIndex ChunkLog::voting_on() const {
  const std::scoped_lock lock(mutex_);
  return voting_on_;
}

}  // namespace kvod::recording
