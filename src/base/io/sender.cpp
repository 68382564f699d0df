#include "base/io/sender.h"

#include <condition_variable>
#include <thread>

#include "base/core/random.h"
#include "base/io/send_batch.h"

namespace kvod::io {
namespace {

// Trains for one worker. Waking it costs the loop and the worker more than sending a few does. A
// long turn of the loop hands them over in parts, so that the workers are not left idle.
constexpr std::size_t kWorthWaking = 5;
constexpr std::size_t kMostGathered = 48;
// For each worker: about a third of a second at 13 Gbit/s. Receivers fetch what is dropped.
constexpr std::size_t kMostQueuedPackets = 400'000;

}  // namespace

class Sender::Worker {
 public:
  Worker(SendTally& tally, std::size_t thread)
      : tally_(tally), batch_(tally, thread), thread_([this] { run(); }) {}

  ~Worker() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    wakeup_.notify_one();
  }

  // It has sent all that it was given.
  bool is_idle() const { return idle_; }

  void take(std::vector<Departure>& departures) {
    {
      const std::lock_guard lock(mutex_);
      idle_ = false;
      for (Departure& departure : departures) {
        const std::size_t packets = departure.train.packets();
        if (queued_packets_ + packets > kMostQueuedPackets) {
          tally_.drops.add({departure.to, ENOBUFS}, packets);
          departure.stamp(Loop::now());
          continue;
        }
        queued_packets_ += packets;
        queue_.push_back(std::move(departure));
      }
    }
    wakeup_.notify_one();
  }

 private:
  void run() {
    pthread_setname_np(pthread_self(), "kvod-send");
    for (std::vector<Departure> departures; next(departures); departures.clear()) {
      batch_.send(departures);
    }
  }

  bool next(std::vector<Departure>& departures) {
    std::unique_lock lock(mutex_);
    idle_ = queue_.empty();
    wakeup_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    departures.swap(queue_);
    queued_packets_ = 0;
    return !departures.empty();
  }

  SendTally& tally_;
  SendBatch batch_;
  std::mutex mutex_;
  std::condition_variable wakeup_;
  std::vector<Departure> queue_;
  std::size_t queued_packets_ = 0;
  std::atomic<bool> idle_ = true;
  bool stopping_ = false;
  std::jthread thread_;
};

Sender::Sender(Loop& loop, int workers)
    : gathered_(workers), hand_over_timer_(loop, [this](Time) { hand_over(); }) {
  for (int i = 0; i < workers; ++i) {
    workers_.push_back(std::make_unique<Worker>(tally_, 1 + i));
  }
}

Sender::~Sender() { hand_over(); }

void Sender::send(SendSockets& sockets, Address to, ByteView datagram) {
  sockaddr_in name = to_sockaddr(to);
  iovec bytes = piece_of(datagram);
  mmsghdr message{
      {.msg_name = &name, .msg_namelen = sizeof name, .msg_iov = &bytes, .msg_iovlen = 1}};
  if (sockets.send(0, {&message, 1}) < 0) {
    tally_.drops.add({to, errno});
    return;
  }
  ++tally_.datagrams;
  tally_.bytes += datagram.size();
}

void Sender::send(Departure departure) {
  departure.stamp(kNever);
  if (workers_.empty()) {
    SendBatch(tally_, 0).send({&departure, 1});
    return;
  }
  const std::size_t worker =
      mix(std::uint64_t{departure.to.ip} << 16 | departure.to.port) % workers_.size();
  gathered_[worker].push_back(std::move(departure));
  if (gathered_[worker].size() == kMostGathered) {
    hand_over(worker);
  } else {
    hand_over_timer_.set(Time());
  }
}

void Sender::hand_over() {
  for (std::size_t worker = 0; worker < workers_.size(); ++worker) hand_over(worker);
}

void Sender::hand_over(std::size_t worker) {
  std::vector<Departure>& departures = gathered_[worker];
  if (departures.empty()) return;
  if (departures.size() < kWorthWaking && workers_[worker]->is_idle()) {
    SendBatch(tally_, 0).send(departures);
  } else {
    workers_[worker]->take(departures);
  }
  departures.clear();
}

}  // namespace kvod::io
