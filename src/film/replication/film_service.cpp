#include "film/replication/film_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/core/error.h"
#include "base/http/server.h"

namespace kvod::replication {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::size_t kThreads = 16;
constexpr std::size_t kPieceBytes = 64 << 10;  // sent at once

TitleId title_in(const Request& request) {
  return media::title_from_hex(request.matches[1].str()).value();
}

void refuse(Response& response, int status, const std::string& reason) {
  response.status = status;
  response.set_content(reason, "text/plain");
}

void lend(const media::AssetFolder& assets, Throttle& throttle, const Request& request,
          Response& response) {
  const TitleId title = title_in(request);
  const std::size_t bytes = std::stoull(request.matches[3]);
  if (bytes > kMaxReadBytes) return refuse(response, 400, "too many bytes for one request");
  if (bytes == 0) return refuse(response, 400, "no bytes were asked for");
  try {
    const media::File file(assets.path_of_copy(title), media::File::Mode::kRead);
    const auto send_piece = [&throttle, part = file.read(std::stoull(request.matches[2]), bytes)](
                                std::size_t offset, std::size_t rest, httplib::DataSink& sink) {
      const std::size_t piece = std::min(rest, kPieceBytes);
      throttle.wait_to_spend(piece);
      return sink.write(reinterpret_cast<const char*>(&part[offset]), piece);
    };
    response.set_content_provider(bytes, "application/octet-stream", send_piece);
  } catch (const Error& error) {
    refuse(response, 404, error.what());
  }
}

// A block that is damaged withdraws its film, which is then mended.
void verify(media::AssetFolder& assets, const Request& request, Response& response) {
  const auto index = assets.index_of(title_in(request));
  if (!index) return refuse(response, 404, "the film is not here whole");
  std::size_t entry = std::stoull(request.matches[2]);
  for (std::size_t bytes = 0; entry < index->entries() && bytes < kVerifiedAtOnce; ++entry) {
    if (!assets.read((*index)[entry].name)) return refuse(response, 404, "the film is damaged");
    bytes += (*index)[entry].size();
  }
  response.status = entry < index->entries() ? 200 : 204;
  if (response.status == 200) response.set_content(std::to_string(entry), "text/plain");
}

void lend_attachments(const media::AssetFolder& assets, const Request& request,
                      Response& response) {
  try {
    response.set_content(assets.attachments(title_in(request)), "application/octet-stream");
  } catch (const Error& error) {
    refuse(response, 404, error.what());
  }
}

bool is_for_another(const media::AssetFolder& assets, const Request& request) {
  return assets.owner() && request.has_header(kServerHeader) &&
         request.get_header_value(kServerHeader) != std::to_string(raw(*assets.owner()));
}

void offer_room(media::AssetFolder& assets, const Request& request, Response& response) {
  try {
    assets.require_room(std::stoull(request.matches[1]));
    response.status = 204;
  } catch (const std::runtime_error& error) {
    refuse(response, 507, error.what());
  }
}

// Reads all of the body even if the disk fails, for the sender listens only once it has finished.
void write_down(const httplib::ContentReader& body, const std::filesystem::path& path) {
  std::optional<media::File> file;
  std::optional<std::string> failure;
  std::uint64_t offset = 0;
  const bool complete = body([&](const char* data, std::size_t bytes) {
    if (failure) return true;
    try {
      if (!file) file.emplace(path, media::File::Mode::kWrite);
      file->write(offset, {reinterpret_cast<const std::uint8_t*>(data), bytes});
      offset += bytes;
    } catch (const Error& error) {
      failure = error.what();
    }
    return true;
  });
  if (failure || !complete) throw Error("{}", failure.value_or("the upload was cut short"));
}

void take(media::AssetFolder& assets, const Request& request, Response& response,
          const httplib::ContentReader& body) {
  const std::filesystem::path path = assets.scratch_path();
  const absl::Cleanup discard = [&path] {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
  };
  try {
    write_down(body, path);
    assets.install(title_in(request), path);
    response.status = 204;
  } catch (const std::runtime_error& error) {
    refuse(response, 422, error.what());
  }
}

void add_routes(http::Server& http, media::AssetFolder& assets, Throttle& lending) {
  http.set_pre_routing_handler([&assets](const Request& request, Response& response) {
    if (!http::Server::holds_secret(request)) {
      refuse(response, 401, "these are not the cluster's credentials");
    } else if (is_for_another(assets, request)) {
      refuse(response, 421, fmt::format("server:{} has its address now", raw(*assets.owner())));
    } else {
      return http::Server::HandlerResponse::Unhandled;
    }
    return http::Server::HandlerResponse::Handled;
  });
  const std::string film = "/films/([0-9a-f]{16})";
  http.Get(film, [&assets](const Request& request, Response& response) {
    assets.check_index(title_in(request));
    response.status = assets.holds(title_in(request)) ? 204 : 404;
  });
  http.Get(film + "/([0-9]{1,18})/([0-9]{1,18})",
           std::bind_front(lend, std::cref(assets), std::ref(lending)));
  http.Get(film + "/verify/([0-9]{1,18})", std::bind_front(verify, std::ref(assets)));
  http.Get(film + "/attached", std::bind_front(lend_attachments, std::cref(assets)));
  http.Put(film, std::bind_front(take, std::ref(assets)));
  http.Get("/room/([0-9]{1,18})", std::bind_front(offer_room, std::ref(assets)));
}

void consult(const RecordingsDoor& recordings, const Request& request, Response& response) {
  try {
    response.set_content(recordings(title_in(request), request.body), "application/protobuf");
  } catch (const std::runtime_error& error) {
    refuse(response, 507, error.what());
  }
}

}  // namespace

FilmService::FilmService(Address server, const auth::Keys& keys, media::AssetFolder& assets,
                         RecordingsDoor recordings)
    : http_(std::make_unique<http::Server>(kThreads,
                                           tls::derive_credentials(auth::admin_secret(keys)))) {
  add_routes(*http_, assets, lending_);
  if (recordings) {
    http_->Post("/recordings/([0-9a-f]{16})",
                [recordings = std::move(recordings)](const Request& request, Response& response) {
                  consult(recordings, request, response);
                });
  }
  http_->start(film_address(server));
}

FilmService::~FilmService() = default;

}  // namespace kvod::replication
