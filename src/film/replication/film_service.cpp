#include "film/replication/film_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/core/error.h"
#include "base/http/server.h"

namespace kvod::replication {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::size_t kThreads = 16;

TitleId title_in(const Request& request) {
  return media::title_from_hex(request.matches[1].str()).value();
}

void refuse(Response& response, int status, const std::string& reason) {
  response.status = status;
  response.set_content(reason, "text/plain");
}

void lend(const media::AssetFolder& assets, const Request& request, Response& response) {
  const TitleId title = title_in(request);
  const std::size_t bytes = std::stoull(request.matches[3]);
  if (bytes > kMaxReadBytes) return refuse(response, 400, "too many bytes for one request");
  try {
    const media::File file(
        assets.holds(title) ? assets.whole_path(title) : assets.partial_path(title),
        media::File::Mode::kRead);
    response.body.resize(bytes);
    file.read(std::stoull(request.matches[2]),
              {reinterpret_cast<std::uint8_t*>(response.body.data()), bytes});
    response.set_header("Content-Type", "application/octet-stream");
  } catch (const Error& error) {
    refuse(response, 404, error.what());
  }
}

void take(media::AssetFolder& assets, const Request& request, Response& response,
          const httplib::ContentReader& body) {
  const std::filesystem::path path = assets.scratch_path();
  const absl::Cleanup discard = [&path] {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
  };
  try {
    media::File file(path, media::File::Mode::kWrite);
    std::uint64_t offset = 0;
    const bool complete = body([&](const char* data, std::size_t bytes) {
      file.write(offset, {reinterpret_cast<const std::uint8_t*>(data), bytes});
      offset += bytes;
      return true;
    });
    if (!complete) throw Error("the upload was cut short");
    assets.install(title_in(request), path);
    response.status = 204;
  } catch (const std::runtime_error& error) {
    refuse(response, 422, error.what());
  }
}

void add_routes(httplib::Server& http, const auth::Keys& keys, media::AssetFolder& assets) {
  http.set_pre_routing_handler([keys](const Request& request, Response& response) {
    if (auth::is_admin(keys, request.get_header_value("Authorization"))) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    refuse(response, 401, "these are not the cluster's credentials");
    return httplib::Server::HandlerResponse::Handled;
  });
  const std::string film = "/films/([0-9a-f]{16})";
  http.Get(film, [&assets](const Request& request, Response& response) {
    response.status = assets.holds(title_in(request)) ? 204 : 404;
  });
  http.Get(film + "/([0-9]{1,18})/([0-9]{1,18})", std::bind_front(lend, std::cref(assets)));
  http.Put(film, std::bind_front(take, std::ref(assets)));
}

}  // namespace

FilmService::FilmService(Address server, const auth::Keys& keys, media::AssetFolder& assets)
    : http_(std::make_unique<http::Server>(kThreads)) {
  add_routes(*http_, keys, assets);
  http_->start(film_address(server));
}

FilmService::~FilmService() = default;

}  // namespace kvod::replication
