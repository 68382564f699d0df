#include "lab/simulate/flash_drive.h"

namespace kvod::lab::simulate {

using flash::TrackId;

void FlashDrive::preload(TrackId id) { whole_.insert(id); }

void FlashDrive::remount() {
  seen_ = false;
  reported_.clear();
  drafts_.clear();
}

void FlashDrive::wipe() {
  seen_ = false;
  wear_ = {};
  whole_.clear();
  drafts_.clear();
}

std::vector<std::uint64_t> FlashDrive::titles() const {
  std::vector<std::uint64_t> ids;
  for (const flash::TrackId id : whole_) {
    if (deaths_ == 0 && id.track == Track::kPlay) ids.push_back(raw(id.title));
  }
  return ids;
}

void FlashDrive::replace() {
  --deaths_;
  wipe();
}

void FlashDrive::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  timer_.after_a_read([this, name, answer = host_.completion(std::move(done))] {
    const bool has = deaths_ == 0 && whole_.contains({name.title, name.track});
    answer(has ? films_.make_block(name) : nullptr);
  });
}

void FlashDrive::survey(std::function<void(Time, Survey)> done) {
  Survey survey{.trouble = trouble(), .room = ByteCount::unlimited()};
  if (deaths_ == 0) {
    std::ranges::set_difference(reported_, whole_, std::back_inserter(survey.lost));
    for (const TrackId id : whole_) {
      if (!reported_.contains(id)) survey.found.push_back({id, size_of(id)});
    }
    reported_ = whole_;
    if (!std::exchange(seen_, true)) survey.wear = wear_;
  }
  timer_.in_turn([survey, answer = host_.completion(std::move(done))] { answer(survey); });
}

void FlashDrive::write(wire::BlockRef block, const Key& /*key*/,
                       std::function<void(Time, bool, std::string)> done) {
  drafts_[{block->name().title, block->name().track}].insert(block->name().index);
  timer_.in_turn(
      [why = trouble(), answer = host_.completion(std::move(done))] { answer(why.empty(), why); });
}

void FlashDrive::finish(TrackId id, BlockIndex blocks,
                        std::function<void(Time, ByteCount, std::string)> done) {
  const auto draft = drafts_.extract(id);
  const std::string why = draft && draft.mapped().size() == blocks ? trouble() : "it lacks a block";
  if (why.empty()) {
    whole_.insert(id);
    reported_.insert(id);
  }
  timer_.in_turn(
      [why, size = size_of(id), answer = host_.completion(std::move(done))] { answer(size, why); });
}

void FlashDrive::erase(TrackId id) {
  whole_.erase(id);
  reported_.erase(id);
  drafts_.erase(id);
}

ByteCount FlashDrive::size_of(TrackId id) const {
  return flash::usual_size(*films_.find(id.title), id.track);
}

}  // namespace kvod::lab::simulate
