#include "film/recording/remote_log.h"

#include "base/http/client.h"
#include "film/replication/film_service.h"

namespace kvod::recording {

RemoteLog::RemoteLog(ServerId id, Address server, const auth::Keys& keys, Duration patience)
    : http_(http::make_client(replication::film_address(server), auth::admin_secret(keys),
                              {{replication::kServerHeader, std::to_string(raw(id))}})) {
  http_->set_connection_timeout(patience);
  http_->set_read_timeout(patience);
  http_->set_write_timeout(patience);
  http_->set_tcp_nodelay(true);
}

RemoteLog::~RemoteLog() = default;

std::optional<Reply> RemoteLog::ask(TitleId title, const Request& request) {
  const httplib::Result result = http_->Post("/recordings/" + media::to_hex(title),
                                             request.SerializeAsString(), "application/protobuf");
  if (Reply reply; result && result->status == 200 && reply.ParseFromString(result->body)) {
    why_unanswered_.clear();
    return reply;
  }
  why_unanswered_ = result ? "refused: " + result->body : std::string(http::why_no_answer());
  return std::nullopt;
}

}  // namespace kvod::recording
