#include "machines.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/os/spawn.h"

namespace kvod::store {
namespace {

constexpr std::size_t kMachines = 3;
// etcd cannot be told its source address, so a machine's connections are known by their group id.
constexpr gid_t kFirstGid = 60'000;

void run(const std::vector<std::string>& command) {
  int status = 0;
  waitpid(os::checked(os::spawn(command, {}), "start a program"), &status, 0);
  if (status != 0) throw Error("{} failed", command.front());
}

void use(const cpu_set_t& cores) {
  os::checked(sched_setaffinity(0, sizeof cores, &cores), "choose cores");
}

}  // namespace

Machines::OwnNetwork::OwnNetwork() {
  os::checked(unshare(CLONE_NEWNET), "make a network namespace");
  run({"ip", "link", "set", "lo", "up"});
  run({"nft",
       "table ip machines { chain note { type filter hook output priority 0; }; "
       "chain cut { type filter hook output priority 1; }; }"});
  for (gid_t gid = kFirstGid; gid < kFirstGid + kMachines; ++gid) {
    run({"nft",
         fmt::format("add rule machines note ct state new meta skgid {0} ct mark set {0}", gid)});
  }
}

Machines::Machines(std::size_t groups, std::size_t cores_each) : store_(kMachines, groups) {
  os::checked(sched_getaffinity(0, sizeof cores_left_, &cores_left_), "learn the cores");
  cores_.resize(groups);
  for (std::size_t group = groups == 1 ? 0 : 1; group < groups; ++group) {
    for (int core = 0; std::cmp_less(CPU_COUNT(&cores_[group]), cores_each); ++core) {
      if (CPU_COUNT(&cores_left_) == 1) throw Error("there are too few cores");
      if (!CPU_ISSET(core, &cores_left_)) continue;
      CPU_CLR(core, &cores_left_);
      CPU_SET(core, &cores_[group]);
    }
  }
  for (cpu_set_t& cores : cores_) cores = CPU_COUNT(&cores) == 0 ? cores_left_ : cores;
}

std::vector<std::size_t> Machines::members_of(std::size_t machine) const {
  std::vector<std::size_t> members(cores_.size());
  for (std::size_t group = 0; group < members.size(); ++group) {
    members[group] = kMachines * group + machine;
  }
  return members;
}

void Machines::start(std::size_t groups) {
  const gid_t own = getgid();
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    os::checked(setgid(kFirstGid + machine), "take a machine's group id");
    for (std::size_t group = 0; group < groups; ++group) {
      use(cores_[group]);
      store_.start(kMachines * group + machine);
    }
  }
  os::checked(setgid(own), "take its own group id");
  use(cores_left_);
}

void Machines::start_first_group() { start(1); }

void Machines::start_all() {
  start(cores_.size());
  store_.start_all(1h);
}

void Machines::kill(std::size_t machine) {
  for (const std::size_t member : members_of(machine)) store_.kill(member);
}

void Machines::pause(std::size_t machine) {
  for (const std::size_t member : members_of(machine)) store_.pause(member);
}

void Machines::wake(std::size_t machine) {
  for (const std::size_t member : members_of(machine)) store_.wake(member);
}

void Machines::cut(std::size_t machine) const {
  run({"nft", fmt::format("table ip machines {{ chain cut {{ "
                          "ct mark {0} ct original ip daddr != {1} drop; "
                          "ct mark != {0} ct original ip daddr {1} drop; }}; }}",
                          kFirstGid + machine, store_.config().members[machine].host())});
}

std::jthread Machines::steal_from(std::size_t machine) {
  std::vector<pid_t> processes;
  for (const std::size_t member : members_of(machine)) processes.push_back(store_.etcd_pid(member));
  return std::jthread([processes](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const auto& [signal, lasts] : {std::pair(SIGSTOP, 30ms), std::pair(SIGCONT, 10ms)}) {
        for (const pid_t process : processes) ::kill(process, signal);
        std::this_thread::sleep_for(lasts);
      }
    }
  });
}

void Machines::heal() { run({"nft", "flush chain ip machines cut"}); }

std::size_t Machines::with_most_leaders() const {
  std::array<int, kMachines> leaders{};
  for (const GroupHealth& group : find_all_members(store_.config(), kTimeToAnswer)) {
    const bool has_viewers = group.config.group != 0 || cores_.size() == 1;
    if (const auto leader = leader_among(group.members); leader && has_viewers) ++leaders[*leader];
  }
  return std::ranges::max_element(leaders) - leaders.begin();
}

std::uint64_t Machines::count_terms() const {
  std::uint64_t terms = 0;
  for (const GroupHealth& group : find_all_members(store_.config())) {
    terms += std::ranges::max(group.members, {}, &MemberHealth::term).term;
  }
  return terms;
}

std::uint64_t Machines::database_bytes() const {
  std::uint64_t bytes = 0;
  for (const std::size_t member : members_of(0)) bytes += file_size(store_.database(member));
  return bytes;
}

}  // namespace kvod::store
