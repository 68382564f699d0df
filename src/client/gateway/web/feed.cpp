#include "client/gateway/web/feed.h"

#include <nlohmann/json.hpp>

#include "base/core/error.h"

namespace kvod::gateway::web {

namespace ts = media::ts;

Feed::Feed(const Title& title) : cadence_(title.timeline.cadence()) {
  for (std::size_t track = 0; track < title.audio_tracks.size(); ++track) {
    tracks_[title.aac_stream(track)] = track;
  }
}

std::vector<std::string> Feed::present(const box::FrameRun& run) {
  if (run.block != block_) frames_ = ts::unwrap_block(*run.block);
  block_ = run.block;
  if (frames_.empty()) throw Error("this title is not real video");

  if (run.track == wire::Track::kScan) {
    follows_.reset();
    return {message(run.first, "scan")};
  }
  std::vector<std::string> messages;
  if (run.first != follows_) {
    const FrameIndex key = cadence_.first_frame(cadence_.block_of(run.first));
    for (FrameIndex frame = key; frame < run.first; ++frame) {
      messages.push_back(message(frame, "hidden"));
    }
  }
  for (FrameIndex frame = run.first; frame <= run.last; ++frame) {
    messages.push_back(message(frame, "play"));
  }
  follows_ = run.last + 1;
  return messages;
}

std::string Feed::message(FrameIndex index, std::string_view role) const {
  const std::size_t place = index % cadence_.frames_per_block;
  const ts::Frame& frame = frames_.at(place);
  std::string body(frame.picture.begin(), frame.picture.end());
  auto sounds = nlohmann::json::array();
  for (const ts::Sound& sound : frame.sounds) {
    const auto format = ts::SoundFormat::of(sound.bytes);
    if (role != "play" || !format || !tracks_.contains(sound.track)) continue;
    sounds.push_back({{"track", tracks_.at(sound.track)},
                      {"offset_s", static_cast<Seconds>(sound.offset) / ts::kTicksPerSecond},
                      {"sample_rate", format->sample_rate},
                      {"channels", format->channels},
                      {"bytes", sound.bytes.size()}});
    body.append(sound.bytes.begin(), sound.bytes.end());
  }
  const nlohmann::json head{{"event", "frame"},
                            {"frame", index},
                            {"role", role},
                            {"place", place},
                            {"shown_as", frame.shown_as},
                            {"ends_block", place + 1 == frames_.size()},
                            {"sounds", sounds},
                            {"bytes", frame.picture.size()}};
  return head.dump() + "\n" + body;
}

}  // namespace kvod::gateway::web
