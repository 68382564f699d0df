#include "protocol/transport/send/repairs.h"

namespace kvod::transport {
namespace {

// Whoever still wants something asks again well within this.
constexpr Duration kLifetime = std::chrono::milliseconds(600);
constexpr Duration kLookAgain = std::chrono::milliseconds(200);
constexpr std::size_t kBoxRequests = 16;
constexpr std::size_t kNodeRequests = 1024;
constexpr Seconds kBoxBurst = 2;  // of film: one lead

}  // namespace

bool Repairs::ask(Time now, Receiver& receiver, const wire::BlockName& name, PacketList packets,
                  Time pressing_at) {
  auto found = queues_.find(receiver.id());
  if (found == queues_.end()) {
    const TokenBucket allowance(hop_.stream_bytes(), kBoxBurst * hop_.stream_bytes());
    found = queues_.emplace(receiver.id(), Queue{{}, &receiver, allowance, {}}).first;
  }
  Queue& queue = found->second;
  Request request{name, std::move(packets), now, now + kLifetime, pressing_at};
  if (const auto same = std::ranges::find(queue.requests, name, &Request::name);
      same != queue.requests.end()) {
    request.since = same->since;
    *same = std::move(request);
  } else if (queue.requests.size() < (hop_.to_boxes() ? kBoxRequests : kNodeRequests)) {
    queue.requests.push_back(std::move(request));
  } else {
    ++counters_["repair_queue_full"];
    return false;
  }
  agenda_.put_no_later(queue, now);
  return true;
}

void Repairs::arrived(Time now, const wire::BlockName& name) {
  for (const ReceiverId receiver : waiting_.take(name)) {
    if (const auto found = queues_.find(receiver); found != queues_.end()) {
      agenda_.put_no_later(found->second, now);
    }
  }
}

void Repairs::advance(Time now) {
  while (Queue* queue = agenda_.take(now)) {
    Time next = kNever;
    std::erase_if(queue->requests, [&](const Request& request) {
      const Time again = serve(now, *queue, request);
      next = std::min(next, again);
      return again == kNever;
    });
    agenda_.put(*queue, next);
  }
}

Time Repairs::serve(Time now, Queue& queue, const Request& request) {
  if (now >= request.expires) {
    ++counters_["repair_expired"];
    return kNever;
  }
  if (queue.allowance.open_at() > now) return queue.allowance.open_at();
  wire::BlockRef block = source_.find(now, request.name);
  if (!block) {
    waiting_.add(now, request.name, queue.receiver->id());
    return now + kLookAgain;
  }
  const auto in_block = [&](wire::PacketIndex packet) { return packet < block->count(); };
  if (!std::ranges::all_of(request.packets, in_block)) {
    ++counters_["repair_malformed"];
    return kNever;
  }

  // A scan has a reservation, so its pictures rank with normal play.
  const bool picture = request.name.track == wire::Track::kScan && request.packets.empty();
  // So do the packets that complete a block which is about to be shown.
  const bool completes = now >= request.pressing_at && !request.packets.empty();
  const Urgency urgency = picture || completes ? Urgency::kNormalPlay : Urgency::kRepair;
  Shipment shipment{{std::move(block),
                     picture ? wire::Purpose::kInteraction : wire::Purpose::kRepair,
                     request.packets}};
  Receiver& receiver = *queue.receiver;
  const Time room = receiver.room_at(now, shipment.wire_bytes(), request.since);
  if (room > now) return room;
  if (!outlet_.affords(now, shipment, urgency)) return now + Outlet::kRetry;

  if (hop_.to_boxes()) queue.allowance.spend(now, shipment.payload_bytes());
  receiver.carry(now, shipment.wire_bytes());
  outlet_.send(now, receiver.address(), shipment, urgency);
  return kNever;
}

}  // namespace kvod::transport
