#include "base/io/receive_workers.h"

#include <absl/container/node_hash_map.h>

#include <thread>

#include "base/io/receiver.h"

namespace kvod::io {
namespace {

// For a loop that has fallen behind: 0.2 s of what a busy worker reads. The rest is dropped, and
// must be sent again, which makes a late node later.
constexpr std::size_t kMostBytesWaitingEach = std::size_t{256} << 20;
constexpr int kMostReads = 64;  // of one socket, before the others have their turn
// It saves a seventh of the reading. A stock kernel's socket holds one block, and cannot wait.
constexpr Duration kLongNap = std::chrono::milliseconds(4);

}  // namespace

class ReceiveWorkers::Worker {
 public:
  explicit Worker(ReceiveWorkers& home)
      : home_(home), thread_([this] {
          pthread_setname_np(pthread_self(), "kvod-receive");
          loop_.run();
        }) {}
  ~Worker() { loop_.stop(); }

  void lend(std::uint64_t loan, std::shared_ptr<Socket> socket) {
    loop_.post([this, loan, socket = std::move(socket)](Time) {
      readers_.try_emplace(loan, *this, loan, socket);
    });
  }
  void take_back(std::uint64_t loan) {
    loop_.post([this, loan](Time) { readers_.erase(loan); });
  }
  void expect_film_from(const std::vector<Address>& sources) {
    loop_.post([this, sources](Time) { sources_ = {sources.begin(), sources.end()}; });
  }

 private:
  struct Reader {
    Reader(Worker& worker, std::uint64_t loan, std::shared_ptr<Socket> lent)
        : loan(loan),
          socket(std::move(lent)),
          gatherer(worker.sources_, worker.caught_.hauls),
          watch(worker.loop_, socket->fd.get(), [&](Time now) { worker.read(now, *this); }),
          quiet(worker.loop_, [&](Time now) { worker.read(now, *this); }) {}

    std::uint64_t loan;
    std::shared_ptr<Socket> socket;
    Gatherer gatherer;
    Watch watch;
    Timer quiet;
  };

  // A block is quiet only if the rest of it is not waiting in the socket.
  void read(Time now, Reader& reader) {
    int reads = 0;
    while (reads < kMostReads && read_train(now, reader)) ++reads;
    if (reads < kMostReads) reader.gatherer.finish_quiet(now);
    reader.quiet.set(reader.gatherer.deadline());
    caught_.loans.resize(caught_.hauls.size(), reader.loan);
    if (!caught_.hauls.empty()) end_of_turn_.set(Time{});
  }

  bool read_train(Time now, Reader& reader) {
    const auto next = peek(*reader.socket, std::span(scratch_).first(wire::kHeaderBytes));
    if (!next) return false;
    const ByteView first = ByteView(scratch_).first(std::min(next->stride, next->bytes));
    std::span<std::uint8_t> place = reader.gatherer.place_for(next->from, first, next->bytes);
    if (place.empty()) place = scratch_;
    const ssize_t bytes = recv(reader.socket->fd.get(), place.data(), place.size(), MSG_DONTWAIT);
    if (bytes > 0) {
      reader.gatherer.add(now, next->from, place.first(bytes), next->stride, next->arrived);
    }
    home_.datagrams_ += next->count();
    home_.overflows_ += next->overflows;
    return true;
  }

  ReceiveWorkers& home_;
  Loop loop_{grants_full_buffers() ? kLongNap : Loop::kShortNap};
  Bytes scratch_ = Bytes(65'536);
  absl::flat_hash_set<Address> sources_;
  Catch caught_;
  Timer end_of_turn_{loop_, [this](Time) { home_.hand_over(std::exchange(caught_, {})); }};
  absl::node_hash_map<std::uint64_t, Reader> readers_;
  std::jthread thread_;
};

ReceiveWorkers::ReceiveWorkers(Loop& loop, int count)
    : loop_(loop), takers_(std::make_shared<absl::flat_hash_map<std::uint64_t, Take>>()) {
  for (int i = 0; i < count; ++i) workers_.push_back(std::make_unique<Worker>(*this));
}

ReceiveWorkers::~ReceiveWorkers() = default;

void ReceiveWorkers::expect_film_from(const std::vector<Address>& sources) {
  for (const auto& worker : workers_) worker->expect_film_from(sources);
}

void ReceiveWorkers::hand_over(Catch caught) {
  std::size_t bytes = 0;
  for (const Haul& haul : caught.hauls) bytes += sizeof haul + haul.memory();
  if (bytes_waiting_ + bytes > kMostBytesWaitingEach * workers_.size()) {
    overflows_ += caught.hauls.size();
    return;
  }
  bytes_waiting_ += bytes;
  loop_.post([this, alive = std::weak_ptr(takers_), bytes, caught = std::move(caught)](Time now) {
    if (alive.expired()) return;
    bytes_waiting_ -= bytes;
    for (std::size_t i = 0; i < caught.hauls.size(); ++i) {
      const auto taker = takers_->find(caught.loans[i]);
      if (taker != takers_->end()) taker->second(now, caught.hauls[i]);
    }
  });
}

ReceiveWorkers::Loan::Loan(ReceiveWorkers& workers, std::shared_ptr<Socket> socket, Take take)
    : workers_(workers), id_(workers.loans_made_++) {
  workers_.takers_->try_emplace(id_).first->second = std::move(take);
  workers_.worker_of(id_).lend(id_, std::move(socket));
}

ReceiveWorkers::Loan::~Loan() {
  workers_.takers_->erase(id_);
  workers_.worker_of(id_).take_back(id_);
}

}  // namespace kvod::io
