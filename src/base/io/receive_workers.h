#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>

#include "base/io/gatherer.h"
#include "base/io/socket.h"

namespace kvod::io {

// Threads that take the copying of incoming film off the loop. They read the sockets that are lent
// to them, and the loop gets each burst as one Haul.
class ReceiveWorkers {
 public:
  using Take = std::function<void(Time, const Haul&)>;

  // While it lives a worker reads the socket, and `take` is called on the loop. It may not end
  // from within that call.
  class Loan {
   public:
    Loan(ReceiveWorkers& workers, std::shared_ptr<Socket> socket, Take take);
    Loan(const Loan&) = delete;
    ~Loan();

   private:
    ReceiveWorkers& workers_;
    std::uint64_t id_;
  };

  ReceiveWorkers(Loop& loop, int count);
  ~ReceiveWorkers();

  void expect_film_from(const std::vector<Address>& sources);

  std::uint64_t datagrams() const { return datagrams_; }
  std::uint64_t overflows() const { return overflows_; }

 private:
  class Worker;
  // What a worker has read in one turn.
  struct Catch {
    std::vector<Haul> hauls;
    std::vector<std::uint64_t> loans;  // of each
  };

  Worker& worker_of(std::uint64_t loan) { return *workers_[loan % workers_.size()]; }
  void hand_over(Catch caught);  // on a worker's thread

  Loop& loop_;
  std::uint64_t loans_made_ = 0;
  // By loan. Hauls that are still on their way when this is gone find that it has expired.
  std::shared_ptr<absl::flat_hash_map<std::uint64_t, Take>> takers_;
  std::atomic<std::size_t> bytes_waiting_ = 0;
  std::atomic<std::uint64_t> datagrams_ = 0;
  std::atomic<std::uint64_t> overflows_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace kvod::io
