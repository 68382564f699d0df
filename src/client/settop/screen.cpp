#include "client/settop/screen.h"

#include <nlohmann/json.hpp>

namespace kvod::settop {

NLOHMANN_JSON_SERIALIZE_ENUM(Notice::Kind, {{Notice::Kind::kAdmitted, "admitted"},
                                            {Notice::Kind::kRefused, "refused"},
                                            {Notice::Kind::kPlaying, "playing"},
                                            {Notice::Kind::kPaused, "paused"},
                                            {Notice::Kind::kScanning, "scanning"},
                                            {Notice::Kind::kMoved, "moved"},
                                            {Notice::Kind::kGap, "gap"},
                                            {Notice::Kind::kStall, "stall"},
                                            {Notice::Kind::kWaiting, "waiting"},
                                            {Notice::Kind::kResized, "resized"},
                                            {Notice::Kind::kNoFilm, "no_film"},
                                            {Notice::Kind::kInterrupted, "interrupted"},
                                            {Notice::Kind::kSaved, "saved"},
                                            {Notice::Kind::kBookmarked, "bookmarked"},
                                            {Notice::Kind::kNotSaved, "not_saved"},
                                            {Notice::Kind::kClosed, "closed"},
                                            {Notice::Kind::kBookmarkRemoved, "bookmark_removed"},
                                            {Notice::Kind::kTokenRejected, "token_rejected"}})

bool Notice::may_pass() const {
  using enum box::Refusal;
  return refusal == kNoRoom || refusal == kNoAnswer || refusal == kStoreDown ||
         refusal == kWrongVersion;
}

std::string Notice::to_json() const {
  nlohmann::ordered_json json{{"event", kind}, {"frame", frame}, {"text", text}};
  if (kind == Kind::kAdmitted) json["bookmarks"] = bookmarks;
  for (const auto& [screen, place, reached_at] : others) {
    json["others"].push_back(
        {{"screen", screen}, {"frame", place.frame}, {"finished", place.finished}});
  }
  if (kind == Kind::kRefused) json["may_pass"] = may_pass();
  if (kind == Kind::kScanning) json["speed"] = speed;
  if (live) json.update({{"live_edge", live->edge}, {"frames", live->extent.end}});
  if (automatic) json["automatic"] = true;
  if (kind == Kind::kGap) json["count"] = count;
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace kvod::settop
