#pragma once

#include <map>

#include "film/ingest/read/choices.h"
#include "operate/commands/commands.h"

namespace kvod::commands {

// The options of `ingest` that decide what a master leaves ambiguous.
inline void add_choices(CLI::App& command, ingest::Choices& choices) {
  using ingest::Gaps;
  using ingest::Scan;
  static const std::map<std::string, Scan> kScans{
      {"progressive", Scan::kProgressive}, {"tff", Scan::kTopFirst}, {"bff", Scan::kBottomFirst}};
  static const std::map<std::string, Gaps> kGaps{{"mark", Gaps::kMark}, {"hide", Gaps::kHide}};
  command
      .add_option_function<std::vector<std::string>>(
          "--sound",
          [&choices](const std::vector<std::string>& tracks) {
            for (const std::string& track : tracks) {
              choices.sound.push_back(ingest::Choices::Sound::parse(track));
            }
          },
          "The master's channels that make a track, as in 1-6:eng or 7,8; repeat for more")
      ->allow_extra_args(false);
  command
      .add_option_function<std::string>(
          "--scan", [&choices](const std::string& name) { choices.scan = kScans.at(name); },
          "Whole frames, or the top or bottom field first, whatever the master says")
      ->check(CLI::IsMember(kScans));
  command
      .add_option_function<std::string>(
          "--gaps", [&choices](const std::string& name) { choices.gaps = kGaps.at(name); },
          "Take a master that lacks pictures, and tell viewers so or not")
      ->check(CLI::IsMember(kGaps));
  static const std::map<std::string, std::optional<VideoCodec>> kCodecs{
      {"any", std::nullopt}, {"h264", VideoCodec::kH264}, {"hevc", VideoCodec::kHevc}};
  command
      .add_option_function<std::string>(
          "--codec",
          [&choices](const std::string& name) {
            choices.codec = kCodecs.at(name);
            choices.any_codec = !choices.codec;
          },
          "h264 makes a title that every box plays; hevc keeps 4K, 10 bits and HDR; any lets a new "
          "master close its film to some players")
      ->check(CLI::IsMember(kCodecs));
}

}  // namespace kvod::commands
