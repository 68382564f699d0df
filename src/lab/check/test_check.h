#pragma once

#include <gmock/gmock.h>

#include "lab/check/test_story.h"

namespace kvod::lab {

class Check : public testing::Test {
 protected:
  Verdict verdict() const { return judge(examine(recording, facts), facts); }

  // The names of the broken promises.
  std::string broken() const {
    const Verdict found = verdict();
    std::string names;
    for (std::size_t promise = 0; promise < kPromiseNames.size(); ++promise) {
      if (found.counts[promise] == 0U || !found.counts[promise]) continue;
      names += (names.empty() ? "" : " ") + std::string(kPromiseNames[promise]);
    }
    return names;
  }

  void fail(std::string_view node, Seconds from, Seconds until, std::optional<Role> cut_from = {}) {
    const char* kind = cut_from ? "cut" : "kill";
    recording.faults.push_back({from, false, kind, *NodeName::parse(node), cut_from});
    recording.faults.push_back({until, true, kind, *NodeName::parse(node), cut_from});
  }

  history::Recording recording;
  std::optional<history::Facts> facts = history::Facts{
      .duration = 100,
      .bitrate_kbps = 6000,
      .cluster = {.servers = 6, .access_nodes = 2, .synch_buffer = 500, .box_buffer = 8},
      .holders = {{"film-1", {0, 1, 2}}, {"film-2", {3, 4, 5}}}};
  Story viewer{recording, 7};
};

}  // namespace kvod::lab
