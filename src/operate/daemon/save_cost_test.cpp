// What a save costs an access node's thread of logic, in instructions. Time would depend on the
// machine's other work.

#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>

#include "operate/daemon/anchor.h"
#include "service/access/test_cluster.h"

namespace kvod::daemon {
namespace {

// A virtual machine has no counters, so a copy of this process is stepped through the work. It has
// done the work once before, which leaves out what only a first time costs.
std::int64_t count_instructions(const std::function<void()>& work) {
  const pid_t child = fork();
  if (child == 0) {
    work();
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0) raise(SIGSTOP);
    work();
    raise(SIGKILL);
  }
  std::int64_t steps = 0;
  for (int status = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status); ++steps) {
    if (WSTOPSIG(status) != (steps == 0 ? SIGSTOP : SIGTRAP)) {
      ADD_FAILURE() << "the work raised signal " << WSTOPSIG(status);
      kill(child, SIGKILL);
    }
    ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr);
  }
  return steps;
}

// Its store does on the node's thread what a daemon's does.
struct AnchoringCluster : access::test::Cluster {
  explicit AnchoringCluster(int titles) : generated({.titles = titles}) {
    for (const Title& title : generated.titles()) {
      if (title.id != access::test::kFilm) directory.put(title);
    }
  }

  void save(const store::Save& save,
            std::function<void(Time, store::SaveOutcome)> /*done*/) override {
    anchor_of(save.viewing, directory, directory, generated);
    ++saves;
  }

  media::GeneratedCatalog generated;
  int saves = 0;
};

std::int64_t cost_of_a_save(int titles, std::uint32_t nodes) {
  using namespace access::test;
  AnchoringCluster cluster(titles);
  Box& box = cluster.viewer(1, 100);
  for (std::uint32_t id = 2; id < nodes; ++id) {
    cluster.directory.servers[ServerId{id}] = {0x0A010001 + id, 1};
    cluster.directory.access_nodes[AccessId{id}].address = {kNodeAddress.ip + id, 1};
  }
  cluster.stores_date = store::Date{};
  wire::FromBox message;
  message.mutable_save()->set_session(box.want.session());
  message.mutable_save()->set_title(raw(kFilm));
  message.mutable_save()->set_ticket(box.status.ticket());
  message.mutable_save()->set_frame(1000);
  cluster.next_tick.clear();
  const auto save = [&] {
    box.say(message);
    for (const auto& deliver : std::exchange(cluster.next_tick, {})) deliver();
  };
  save();
  EXPECT_EQ(cluster.saves, 1);
  return count_instructions(save);
}

TEST(SaveCost, GrowsWithNeitherTheCatalogNorTheNodes) {
  const std::int64_t small = cost_of_a_save(10, 2);
  RecordProperty("instructions", static_cast<int>(small));
  ASSERT_GT(small, 1000) << "a process may not trace its child here";
  EXPECT_LT(cost_of_a_save(20'000, 5000), small + small / 10);
}

}  // namespace
}  // namespace kvod::daemon
