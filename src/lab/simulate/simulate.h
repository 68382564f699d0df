#pragma once

#include <filesystem>
#include <functional>

#include "lab/report/report.h"
#include "lab/scenario/scenario.h"
#include "lab/viewer/progress.h"

namespace kvod::lab::simulate {

// Called after each simulated second, with how many have passed.
using Watcher = std::function<void(Seconds, const Progress&)>;

// Called before time begins, so that a test can come between a node and its machine.
struct Nodes;
using Rigger = std::function<void(Nodes&)>;

// Runs the production servers, access nodes and boxes, packet by packet, in virtual time and on
// this thread. It writes the history into `dir` and checks it. One scenario, seed included,
// always gives the same history, byte for byte.
Report simulate(const Scenario& scenario, const std::filesystem::path& dir,
                const Watcher& watcher = {}, const Rigger& rigger = {});

}  // namespace kvod::lab::simulate
