#include "service/store/member/etcd_process.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "base/core/error.h"
#include "base/os/log.h"
#include "base/os/resources.h"
#include "base/os/spawn.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr int kCannotRun = 127;
constexpr int kOldestPatch = 23;          // Debian 12's
constexpr Duration kTimeToHandOver = 1s;  // a leader that is asked to stop names its successor

std::vector<std::string> command_line(const StoreConfig& config, std::size_t index,
                                      const MemberFolder& folder,
                                      std::optional<std::uint64_t> founding) {
  std::vector<std::string> peers;
  peers.reserve(config.members.size());
  for (const Address& member : config.members) {
    peers.push_back(fmt::format("store-{}={}", peers.size(), url(peer_address(member))));
  }
  const Address self = config.members[index];
  std::vector<std::string> arguments{
      "etcd",
      fmt::format("--name=store-{}", index),
      "--data-dir=" + folder.data().string(),
      "--listen-client-urls=" + url(self),
      "--advertise-client-urls=" + url(self),
      "--listen-peer-urls=" + url(peer_address(self)),
      "--initial-advertise-peer-urls=" + url(peer_address(self)),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", founding ? "new" : "existing"),
      fmt::format("--initial-cluster-token={}", founding.value_or(0)),
      // A lost leader is replaced in about a second, and a returning member deposes nobody.
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote",
      "--backend-batch-limit=1000",
      fmt::format("--max-txn-ops={}", kMaxOperations),
      fmt::format("--max-request-bytes={}", kMaxRequestBytes),
      // The guards order compactions. Each walks every key, and rests for 10 ms after each batch.
      // No save is applied during a batch, so a batch must be no longer than the rest.
      "--experimental-compaction-batch-limit=2000",
      // A quota does not count nested puts, so it would not slow the growth. It would only keep
      // members from rejoining and nodes from enrolling.
      "--quota-backend-bytes=-1",
      "--snapshot-count=10000",  // an entry is a whole batch, and all are held in memory
      "--experimental-watch-progress-notify-interval=1s",
      // The certificate is the proof. A peer's source address is whichever its kernel chose.
      "--experimental-peer-skip-client-san-verification",
      "--logger=zap",
      "--log-level=error",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "cert-file=" + folder.certificate().string());
    arguments.push_back(prefix + "trusted-ca-file=" + folder.certificate().string());
    arguments.push_back(prefix + "key-file=" + folder.key().string());
  }
  return arguments;
}

// etcd writes JSON, but its libraries and its panics do not.
std::function<void(std::string)> etcd_line_logger() {
  return [logger = spdlog::default_logger()](std::string line) {
    if (nlohmann::json::accept(line) && line.starts_with('{')) return os::log(std::move(line));
    if (line.ends_with('\n')) line.pop_back();
    logger->warn("etcd: {}", line);
  };
}

// Go's collector takes every core that it is allowed, whoever else needs them.
std::size_t cores_for_etcd() {
  constexpr std::size_t kMostCores = 4;
  return std::min(os::count_cores(), kMostCores);
}

// Each collection walks the whole index, and took a third of a busy member's time. Room for more
// garbage cures most of that, but a store with tens of millions of loose keys cannot afford it.
int garbage_percent_for(const MemberFolder& folder) {
  constexpr std::int64_t kLargeDatabaseBytes = 1 << 30;
  return folder.database().bytes < kLargeDatabaseBytes ? 300 : 100;
}

pid_t spawn(const std::vector<std::string>& arguments, const std::vector<std::string>& settings,
            int output = STDOUT_FILENO) {
  const std::vector<char*> argv = os::argv_of(arguments);
  // Nothing is inherited, as ETCD_* and proxy variables would change what it does.
  const std::vector<char*> environment = os::argv_of(settings);

  const int log = os::log_descriptor(etcd_line_logger());
  const pid_t parent = getpid();
  const pid_t child = os::checked(fork(), "start etcd");
  if (child > 0) return child;

  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(output, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  close_range(3, ~0U, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent) execvpe(argv[0], argv.data(), environment.data());
  _exit(kCannotRun);
}

}  // namespace

std::string url(Address address) { return "https://" + address.to_string(); }

EtcdProcess::EtcdProcess(const StoreConfig& config, std::size_t index, const MemberFolder& folder,
                         std::optional<std::uint64_t> founding)
    : pid_(spawn(command_line(config, index, folder, founding),
                 {fmt::format("GOMAXPROCS={}", cores_for_etcd()),
                  fmt::format("GOGC={}", garbage_percent_for(folder))})) {}

EtcdProcess::~EtcdProcess() {
  while (!stop()) {
  }
}

bool EtcdProcess::stop() {
  for (const int signal : {SIGTERM, SIGKILL}) {
    if (running()) kill(pid_, signal);
    const Time give_up = std::chrono::steady_clock::now() + kTimeToHandOver;
    while (running() && std::chrono::steady_clock::now() < give_up) {
      std::this_thread::sleep_for(10ms);
    }
  }
  return !running();
}

bool EtcdProcess::running() {
  if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) != 0) status_ = status;
  return !status_;
}

// Any exit counts, because an etcd that the other members have removed exits with status 0.
bool EtcdProcess::failed() const { return status_ && WIFEXITED(*status_); }

void check_etcd_version() {
  std::string said(256, '\0');
  os::Pipe output = os::make_pipe();
  const pid_t child = spawn({"etcd", "--version"}, {}, output.write_end.get());
  output.write_end = os::Descriptor();
  int status = 0;
  waitpid(child, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotRun) {
    throw Error("cannot run etcd: install Debian's etcd-server, or put etcd 3.4 on PATH");
  }
  said.resize(
      os::checked(read(output.read_end.get(), said.data(), said.size()), "ask etcd its version"));
  std::smatch found;
  if (std::regex_search(said, found, std::regex(R"(^etcd Version: 3\.4\.(\d{1,3})\n)")) &&
      std::stoi(found[1]) >= kOldestPatch) {
    return;
  }
  throw Error("the store needs etcd 3.4.{} or a later 3.4, and the etcd on PATH says \"{}\"",
              kOldestPatch, said.substr(0, said.find('\n')));
}

}  // namespace kvod::store
