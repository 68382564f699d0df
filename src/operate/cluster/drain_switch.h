#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/core/time.h"
#include "protocol/auth/keys.h"

namespace kvod::io {
class Loop;
}

namespace kvod::cluster {

// How `kvod drain` commands a node whose HTTP port is public, and may have no TLS. The node shows a
// challenge, and an order carries a MAC of that and of its path. So no secret is sent, and no order
// works twice. For any thread.
class DrainSwitch {
 public:
  enum class State : std::uint8_t {
    kServing,
    kDraining,
    kStopping,  // it takes no connection, and ends once its answers are out
  };
  using Call = std::shared_ptr<void>;

  static constexpr const char* kProofHeader = "Kvod-Proof";

  static bool is_an_order(std::string_view path);
  static std::string prove(const KeyRing& admin_secret, std::string_view challenge,
                           std::string_view path);

  DrainSwitch();

  // False if the proof does not hold.
  bool obey(const auth::Keys& keys, std::string_view path, std::string_view proof);

  State state() const { return state_; }
  bool is_draining() const { return state_ != State::kServing; }

  // To be held from a request until the last byte of its answer.
  Call begin_call();
  // Runs the loop until it is stopped, or the node is. A node that is draining then refuses
  // connections at these listening sockets, and finishes its answers: a proxy that is refused asks
  // another node, but it cannot mend half an answer.
  void serve(io::Loop& loop, std::initializer_list<int> ports);

  // {challenge, uptime_s, draining, drained}. `has_work` is whether a stop would be noticed.
  nlohmann::json status(bool has_work) const;

 private:
  const Time started_ = std::chrono::steady_clock::now();
  std::atomic<State> state_ = State::kServing;
  std::atomic<int> calls_ = 0;
  mutable std::mutex mutex_;
  std::uint64_t challenge_;
};

}  // namespace kvod::cluster
