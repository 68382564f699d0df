#pragma once

#include "service/store/etcd/kv.pb.h"
#include "service/store/etcd/requests.h"

// etcd's JSON gateway costs a member more than the transactions themselves do, so those go by gRPC.
// These translate from and to the gateway's spelling: see journal/friday-on-real-processes.md.
namespace kvod::store {

kv::Transaction to_transaction(const Json& request);
Json to_gateway_spelling(const kv::TransactionResult& result);  // inner results have no header

// Throws Unanswered unless the bytes are an answer with a result of the right kind for each
// operation that was run.
kv::TransactionResult parse_result(const std::string& message, const kv::Transaction& request);

}  // namespace kvod::store
