#pragma once

#include <optional>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/guard_report.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {

// A request as it travels: a transaction by gRPC, and any other through etcd's JSON gateway.
struct EncodedRequest {
  static constexpr std::string_view kTransaction = "/v3/kv/txn";

  EncodedRequest(std::string_view path, const Json& request);

  std::string_view path;
  std::string body;
};

// A client's line to one member: to its etcd, wherever it has moved, and to what its guard says of
// that etcd's data.
class MemberLink {
 public:
  MemberLink(StoreConfig config, std::size_t member, std::stop_token stop);

  Address address() const { return address_; }
  Connection& etcd() { return prepare(etcd_); }
  // Throws as Connection does.
  Json post(const EncodedRequest& request, Duration deadline);

  // Of the etcd that last answered, as its guard said at most `age` ago. A guard that does not
  // answer has checked nothing.
  GuardReport::Data data(Duration age);
  void forget_verdict() { consulted_.reset(); }
  void raise_doubt();  // with the guard, but only now and then

 private:
  Connection& prepare(Connection& connection);

  StoreConfig config_;
  std::size_t member_;
  std::stop_token stop_;
  Address address_;
  Connection etcd_;
  Connection grpc_;
  Duration guard_deadline_;
  GuardReport::Data data_{};
  std::optional<Time> consulted_;  // since either connection was opened
  Time next_doubt_;
};

}  // namespace kvod::store
