#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/guard_report.h"
#include "service/store/member/member_folder.h"
#include "service/store/member/rejoin.h"

namespace kvod::http {
class Server;
}

namespace kvod::store {

// Tells the other members' guards this one's standing, and asks for theirs, wherever they have
// moved. Through the same port they may read this member's data and leave receipts with it, and
// clients may read its report.
class RollCall {
 public:
  // Throws Error if the guard's port is taken, as when this member is running already.
  // A command may request `stop` through it.
  RollCall(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
           std::stop_source stop);
  ~RollCall();

  // With a new ticket, every receipt is forgotten.
  void announce(const Standing& standing);
  void announce(const GuardReport& report);  // from any thread
  void announce_stall(bool stalled) { stalled_ = stalled; }
  // A client has had different answers from this member and another. From any thread.
  void raise_doubt() { doubted_ = true; }
  bool take_doubt() { return doubted_.exchange(false); }
  // How long another guard is given to answer.
  void set_patience(Duration patience) { patience_ = patience; }
  // A guard that has the members elsewhere counts as one that cannot be reached.
  Roll call();

  // With the members where the newest placement has them.
  const StoreConfig& config() const { return config_; }
  bool knows_its_store() const { return placement_.cluster != 0; }
  void belong_to(std::uint64_t cluster);

  // Replaces the receipt that `witness` showed in `roll`. Throws Unanswered if the witness
  // cannot be reached, or its receipt has changed since.
  void leave_seal(const Roll& roll, std::size_t witness, const std::string& seal) const;

 private:
  void serve();
  void adopt(const Placement& placement);
  void offer_placement_to(std::size_t member);
  Roll ask_all();
  bool reaches_etcd_of(std::size_t member);
  std::optional<Standing> own_standing() const;

  StoreConfig config_;
  std::size_t self_;
  const MemberFolder& folder_;
  std::stop_source stop_;
  AgreedClock clock_;
  std::vector<Connection> guards_;
  std::vector<Connection> peer_ports_;
  std::array<Time, kMembers> peer_port_due_{};
  Duration patience_ = std::chrono::seconds(1);
  std::array<Time, kMembers> silent_since_{kNever, kNever, kNever};
  std::mutex mutex_;
  Placement placement_;  // only the guard's own thread changes it
  Placement offered_;
  std::optional<Standing> standing_;
  std::array<Receipt, kMembers> receipts_;
  GuardReport report_;
  std::vector<std::size_t> out_of_reach_;
  std::atomic<bool> stalled_ = false;
  std::atomic<bool> doubted_ = false;
  std::unique_ptr<http::Server> server_;  // last, since its threads use the rest
};

}  // namespace kvod::store
