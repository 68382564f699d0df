#include "client/gateway/hub_watch.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <future>

#include "base/os/entropy.h"
#include "client/gateway/rack.h"
#include "client/gateway/services.h"
#include "client/settop/set_top.h"
#include "operate/cluster/admin_client.h"
#include "protocol/auth/envelope.h"
#include "service/store/etcd/connection.h"

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;

// A box's first datagram draws a challenge, for which the node keeps nothing.
bool answers_a_knock(Address node, const auth::Keys& keys, const std::stop_token& stop) try {
  constexpr int kKnocks = 8;
  constexpr Duration kBetweenKnocks = std::chrono::milliseconds(250);
  // While the billing key is being changed, the previous one is the one that every node has.
  const auth::Token token = auth::Token::issue(keys.billing.previous.value_or(keys.billing.current),
                                               {SubscriberId{0}, auth::wall_now()});
  const Bytes knock =
      auth::Envelope::of(auth::Envelope::Type::kFromBox, token.claim, os::fresh_seed(), 1, {})
          .seal(token.signature, {});

  std::optional<bool> answered;
  char first_byte = 0;
  asio::io_context context(1);
  asio::ip::udp::socket socket(context);
  socket.connect({asio::ip::address_v4(node.ip), node.port});
  socket.async_receive(asio::buffer(&first_byte, 1), [&](boost::system::error_code failure,
                                                         std::size_t) { answered = !failure; });
  for (int count = 0; count < kKnocks && !answered && !stop.stop_requested(); ++count) {
    socket.send(asio::buffer(knock));
    context.run_for(kBetweenKnocks);
  }
  return answered.value_or(false);
} catch (const boost::system::system_error&) {
  return false;  // there is no route, or nothing listens there
}

// A firewall may keep a gateway from the administration port, so silence there proves nothing.
bool node_would_serve(Address node, const auth::Keys& keys, const std::stop_token& stop) {
  return answers_a_knock(node, keys, stop) && cluster::ask_health({.address = node}).value_or(true);
}

}  // namespace

void HubWatch::look(const std::vector<Address>& nodes, const Ask& would_serve) {
  if (witness_ && std::ranges::count(nodes, *witness_) > 0 && would_serve(*witness_)) return;
  const bool served = std::exchange(witness_, std::nullopt).has_value();
  std::vector<std::future<bool>> answers;
  answers.reserve(nodes.size());
  for (const Address node : nodes) {
    answers.push_back(std::async(std::launch::async | std::launch::deferred, [&, node] {
      const bool would = would_serve(node);
      if (would) hub_serves_ = true;  // without waiting for those that are silent
      return would;
    }));
  }
  for (std::size_t each = 0; each < nodes.size(); ++each) {
    if (answers[each].get() && !witness_) witness_ = nodes[each];
  }
  hub_serves_ = witness_.has_value();
  if (served && !witness_) spdlog::warn("not healthy: no access node would take its players");
}

void watch_hub(const std::stop_token& stop, HubWatch& watch, const Services& services) {
  constexpr Duration kWhileItServes = std::chrono::seconds(2);
  constexpr Duration kUntilItServes = std::chrono::milliseconds(250);
  // Gateways begin at different nodes, as households do.
  settop::SetTop::Options box{.hub = services.node.hub};
  box.token.claim.subscriber = SubscriberId{services.node.name.id};
  do {
    box.access_nodes = services.rack.access_nodes();
    watch.look(settop::access_nodes(services.cluster, box),
               [&](Address node) { return node_would_serve(node, services.keys.get(), stop); });
  } while (store::rest(stop, watch.hub_serves() ? kWhileItServes : kUntilItServes));
}

}  // namespace kvod::gateway
