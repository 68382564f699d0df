#pragma once

#include <optional>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/guard_report.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {

namespace kv {
class Transaction;
class TransactionResult;
}  // namespace kv

// A client's line to one member: to its etcd, wherever it has moved, and to what its guard says of
// that etcd's data.
class MemberLink {
 public:
  MemberLink(StoreConfig config, std::size_t member, std::stop_token stop);

  Address address() const { return address_; }
  Connection& etcd() { return prepare(etcd_); }
  // These throw as Connection does. A transaction goes by gRPC, and any other request through
  // etcd's JSON gateway.
  kv::TransactionResult transact(const kv::Transaction& request, Duration deadline);
  Json post(std::string_view path, const std::string& body, Duration deadline);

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
