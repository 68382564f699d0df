#include "client/gateway/hls/refusals.h"

#include <algorithm>

namespace kvod::gateway::hls {
namespace {

using Outcome = Answer::Outcome;
using Kind = Resource::Kind;

// A playlist that names no key would pass encrypted film off as clear.
bool has_tags_for_hls(const Protection& protection) {
  const auto has_tag = [](const ContentKey& key) {
    return std::ranges::any_of(key.systems,
                               [](const DrmSystem& each) { return !each.hls_key.empty(); });
  };
  return protection.licensor == Protection::Licensor::kGatewayToo ||
         std::ranges::all_of(protection.keys, has_tag);
}

}  // namespace

Outcome outcome_of(const settop::Notice& refusal) {
  if (refusal.refusal == box::Refusal::kNoSuchTitle) return Outcome::kNotFound;
  if (refusal.refusal == box::Refusal::kDisplaced) return Outcome::kDisplaced;
  return refusal.may_pass() ? Outcome::kUnavailable : Outcome::kForbidden;
}

Outcome outcome_of(std::optional<box::CloseReason> reason) {
  using enum box::CloseReason;
  if (!reason) return Outcome::kUnavailable;
  if (reason == kTitleErased) return Outcome::kNotFound;
  return reason == kDisplaced ? Outcome::kDisplaced : Outcome::kForbidden;
}

std::optional<Answer> refusal_of(const Resource& resource, const Title& title) {
  if (resource.kind == Kind::kSubtitles) return std::nullopt;  // which are never encrypted
  if (title.protection && !resource.form.is_mp4()) {
    return Answer{Outcome::kForbidden, Protection::kOnlyEncrypted};
  }
  if (title.protection && resource.kind == Kind::kMaster && !has_tags_for_hls(*title.protection)) {
    return Answer{
        Outcome::kForbidden,
        "this film is protected, and its keys came with nothing for HLS; use manifest.mpd"};
  }
  if (!resource.form.is_mp4() || resource.begins_viewing() || resource.kind == Kind::kLicence ||
      resource.form == Form::mp4_of(title)) {
    return std::nullopt;
  }
  return Answer{Outcome::kForbidden, "the film's protection has changed; load the film again"};
}

Answer licence_of(const Title& title) {
  if (!title.protection || title.protection->licensor != Protection::Licensor::kGatewayToo) {
    return {Outcome::kForbidden, "this film has no ClearKey licence"};
  }
  return {.licence = title.protection};
}

}  // namespace kvod::gateway::hls
