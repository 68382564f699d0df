#include "protocol/transport/lane/requests.h"

namespace kvod::transport {
namespace {

// Whoever still wants something asks again well within this.
constexpr Duration kLifetime = std::chrono::milliseconds(600);
constexpr std::size_t kBoxRequests = 16;
constexpr std::size_t kNodeRequests = 1024;

bool is_whole(const Requests::Request& request) { return request.packets.empty(); }
bool has_begun(const Requests::Request& request) {
  return request.shipment && request.shipment->sent() > 0;
}

}  // namespace

Requests::Requests(const Hop& hop, Rate title, Outbox& outbox)
    : outbox_(outbox), most_waiting_(hop.to_boxes() ? kBoxRequests : kNodeRequests) {
  if (hop.to_boxes()) allowance_.emplace(hop.bytes_at(title), sharing::kLead * hop.bytes_at(title));
}

bool Requests::add(Time now, Request request) {
  auto place = std::ranges::find(waiting_, request.name, &Request::name);
  if (place == waiting_.end()) {
    if (waiting_.size() == most_waiting_) {
      outbox_.count("repair_queue_full");
      return false;
    }
    const auto rank = [now](const Request& each) {
      return std::pair(std::max(each.shown_at, now), is_whole(each));
    };
    place = waiting_.emplace(std::ranges::find_if(
        waiting_, [&](const Request& other) { return rank(other) > rank(request); }));
  } else if (is_whole(*place) && has_begun(*place)) {
    place->expires = now + kLifetime;
    return false;
  }
  *place = std::move(request);
  place->expires = now + kLifetime;
  return true;
}

void Requests::trim(const wire::BlockName& name, const SharedPart& part) {
  const auto request = std::ranges::find(waiting_, name, &Request::name);
  if (request == waiting_.end() || has_begun(*request)) return;
  if (!part.trim(request->packets)) {
    waiting_.erase(request);
  } else if (request->shipment) {
    request->shipment->select(request->packets);
  }
}

void Requests::deliver(Time now, wire::BlockRef block) {
  const auto found = std::ranges::find(waiting_, block->name(), &Request::name);
  if (found == waiting_.end() || found->shipment) return;
  Request& request = *found;
  if (!is_whole(request) && request.packets.back() >= block->count()) {
    outbox_.count("repair_malformed");
    request.expires = now;
    return;
  }
  const bool picture = request.name.track == Track::kScan && is_whole(request);
  request.shipment.emplace(std::move(block),
                           picture ? wire::Purpose::kInteraction : wire::Purpose::kRepair);
  request.shipment->select(request.packets);
}

Requests::Request* Requests::front(Time now, Time& again) {
  for (auto request = waiting_.begin(); request != waiting_.end();) {
    if (now >= request->expires) {
      outbox_.count("repair_expired");
      request = waiting_.erase(request);
      continue;
    }
    if (allowance_ && allowance_->open_at() > now) {
      again = std::min(again, allowance_->open_at());
      break;
    }
    if (request->shipment) return &*request;
    again = std::min(again, request->expires);
    ++request;
  }
  return nullptr;
}

void Requests::put_last(Time after, Time before) {
  std::ranges::stable_partition(waiting_, [&](const Request& request) {
    return request.shown_at <= after || request.shown_at >= before;
  });
}

Trains Requests::cut(Time now, Request& request, std::size_t most) {
  Trains trains = request.shipment->cut(most);
  request.expires = now + kLifetime;
  if (allowance_) allowance_->spend(now, bytes_of(trains));
  if (request.shipment->left() == 0) {
    waiting_.erase(waiting_.begin() + (&request - waiting_.data()));
  }
  return trains;
}

}  // namespace kvod::transport
