#include "service/store/sessions/backlog.h"

#include <ranges>

namespace kvod::store {
namespace {

constexpr std::size_t kMaxWaiting = 20'000;  // in each lane
constexpr Duration kAskedAgainAfter = std::chrono::milliseconds(500);
constexpr Duration kOwedFor = std::chrono::seconds(3);
// Reports go with the others, and must not starve.
constexpr std::size_t kKeysForOthers = Backlog::kBatchKeys / 8;

static_assert(Backlog::kBatchKeys < kMaxOperations);

std::vector<BatchWriter::Request>& queue_in(BatchWriter::Batch& batch,
                                            const Backlog::Request& request) {
  BatchWriter::Requests& requests = batch[request.key];
  requests.kind = request.kind;
  requests.anchor = request.anchor;
  return requests.queue;
}

}  // namespace

void Backlog::add(Lane lane, Request request) {
  if (lane == Lane::kOwed) {
    if (owed_requests_ >= kMaxWaiting) dropped_ += take_oldest_owed().size();
    std::vector<Request>& of_its_key = owed_[request.key];
    if (of_its_key.empty()) owed_keys_.push_back(request.key);
    of_its_key.push_back(std::move(request));
    ++owed_requests_;
    return;
  }
  Queue& waiting = lane == Lane::kResumes ? resumes_ : lane == Lane::kOthers ? others_ : relayed_;
  if (waiting.size() >= kMaxWaiting) drop_oldest(waiting);
  waiting.push_back(std::move(request));
}

// The writes of a key in one lane stay in their order, and its resumes come after them.
void Backlog::fill(Time now, Store store, BatchWriter::Batch& batch) {
  while (!owed_keys_.empty() && owed_.at(owed_keys_.front()).front().arrived < now - kOwedFor) {
    dropped_ += take_oldest_owed().size();
  }
  take_newest(resumes_, batch, std::min(kBatchKeys, batch.size() + kBatchKeys / 2));
  const std::size_t most_keys = kBatchKeys - std::min(kKeysForOthers, others_.size());
  while (!owed_keys_.empty() && batch.size() < most_keys) {
    std::vector<Request> requests = take_oldest_owed();
    std::vector<BatchWriter::Request>& queue = queue_in(batch, requests.back());
    for (Request& each : std::views::reverse(requests)) {
      queue.insert(queue.begin(), std::move(each.request));
    }
  }
  const std::size_t share = store == Store::kSlow ? kKeysForOthers : kBatchKeys;
  take_newest(others_, batch, std::min(kBatchKeys, batch.size() + share));
  take_newest(resumes_, batch, kBatchKeys);
  take_newest(relayed_, batch, std::min(kBatchKeys, batch.size() + share));
  for (Queue* waiting : {&others_, &resumes_, &relayed_}) {
    while (!waiting->empty() && waiting->front().arrived < now - kAskedAgainAfter) {
      drop_oldest(*waiting);
    }
  }
}

void Backlog::take_newest(Queue& waiting, BatchWriter::Batch& batch, std::size_t most_keys) {
  for (; !waiting.empty() && batch.size() < most_keys; waiting.pop_back()) {
    std::vector<BatchWriter::Request>& queue = queue_in(batch, waiting.back());
    queue.insert(&waiting == &resumes_ ? queue.end() : queue.begin(),
                 std::move(waiting.back().request));
  }
}

std::vector<Backlog::Request> Backlog::take_oldest_owed() {
  std::vector<Request> requests = std::move(owed_.extract(owed_keys_.front()).mapped());
  owed_keys_.pop_front();
  owed_requests_ -= requests.size();
  return requests;
}

void Backlog::drop_oldest(Queue& waiting) {
  waiting.pop_front();
  ++dropped_;
}

}  // namespace kvod::store
