#include "operate/daemon/admin_server.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <future>

#include "base/http/server.h"
#include "base/net/proxy_signs.h"
#include "film/media/asset_folder.h"
#include "operate/cluster/cluster.h"
#include "operate/daemon/metrics.h"

namespace kvod::daemon {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::chrono::seconds kPatience{2};
constexpr std::size_t kThreads = 4;

void reply(Response& response, int status, const Json& body) {
  response.status = status;
  response.set_content(body.dump(-1, ' ', false, Json::error_handler_t::replace),
                       "application/json");
}

void refuse(Response& response, int status, std::string_view reason) {
  reply(response, status, {{"error", reason}});
}

template <typename Number>
std::optional<Number> parse(const std::string& text) {
  Number number{};
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (failure != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

bool is_from_this_machine(const Request& request) {
  const auto header = [&](const char* name) { return request.get_header_value(name); };
  return (request.remote_addr.starts_with("127.") || request.remote_addr == request.local_addr) &&
         !net::shows_a_proxy(request.version == "HTTP/1.0", header, request.local_addr);
}

void limit(http::Server& http) {
  http.set_payload_max_length(1024);
  http.set_exception_handler(
      [](const Request&, Response& response, const std::exception_ptr& what) {
        try {
          std::rethrow_exception(what);
        } catch (const std::exception& error) {
          refuse(response, 503, error.what());
        }
      });
}

}  // namespace

AdminServer::AdminServer(Address address, const auth::Keys& keys, Subject subject)
    : subject_(std::move(subject)),
      http_(std::make_unique<http::Server>(kThreads,
                                           tls::derive_credentials(auth::admin_secret(keys)))) {
  limit(*http_);
  http_->set_pre_routing_handler([keys](const Request& request, Response& response) {
    using Outcome = http::Server::HandlerResponse;
    const bool open = request.path == "/health" || request.path == "/metrics";
    const bool password = auth::is_admin(keys, request.get_header_value("Authorization"));
    const bool reads = open || (password && is_from_this_machine(request));
    const bool only_asks = request.method == "GET" || request.method == "HEAD";
    if (http::Server::holds_secret(request) || (only_asks && reads)) {
      return Outcome::Unhandled;
    }
    if (password && !reads) {
      refuse(response, 403,
             "the password is in the clear, so it is taken only from this machine, and through no "
             "proxy");
      return Outcome::Handled;
    }
    response.set_header("WWW-Authenticate", "Bearer");
    refuse(response, 401,
           password ? "the password only reads; kvod's own commands change a node"
                    : "this needs the cluster's credentials");
    return Outcome::Handled;
  });
  add_open_routes();
  add_guarded_routes();
  if (subject_.service != nullptr) add_service_routes();
  http_->start(address);
}

AdminServer::~AdminServer() = default;

void AdminServer::add_open_routes() {
  http_->Get("/health", [this](const Request&, Response& response) {
    const Json trouble = ask(subject_.status).at("trouble");
    reply(response, trouble.is_null() ? 200 : 503,
          {{"healthy", trouble.is_null()}, {"trouble", trouble}});
  });
  http_->Get("/metrics", [this](const Request&, Response& response) {
    response.set_content(to_prometheus(ask(subject_.status)), "text/plain; version=0.0.4");
  });
}

void AdminServer::add_guarded_routes() {
  http_->Get("/status", [this](const Request& request, Response& response) {
    reply(response, 200, ask([this, with_screens = request.has_param("screens")](Time now) {
            Json status = subject_.status(now);
            if (with_screens && subject_.service != nullptr) {
              status["screens"] = subject_.service->screens();
            }
            return status;
          }));
  });
  http_->Post("/stop", [this](const Request& request, Response& response) {
    spdlog::info("stopping, as {} asked", request.remote_addr);
    reply(response, 200, Json::object());
    subject_.loop.stop();
  });
}

void AdminServer::add_service_routes() {
  http_->Get("/title", [this](const Request& request, Response& response) {
    const Json view = ask([this, name = request.get_param_value("name"),
                           id = media::title_from_hex(request.get_param_value("id"))](Time now) {
      if (!id) return view_of(name, now);
      const Title* title = subject_.directory->find(*id);
      Json asset = title == nullptr ? Json::object() : subject_.service->title(*title, now);
      // A purge asks by id, and this node may not have heard of the retirement.
      asset["open_grants"] = subject_.service->open_grants(*id, now);
      return asset;
    });
    view.is_null() ? refuse(response, 404, "no title has that name") : reply(response, 200, view);
  });
  http_->Get("/flash", [this](const Request&, Response& response) {
    reply(response, 200, ask([this](Time) { return subject_.service->flash(); }));
  });
  http_->Get("/session", [this](const Request& request, Response& response) {
    const auto number = parse<std::uint64_t>(request.get_param_value("subscriber"));
    if (!number) {
      return refuse(response, 400, "subscriber must be a whole number");
    }
    reply(response, 200, ask([this, subscriber = SubscriberId{*number}](Time now) {
            return Json{{"sessions", subject_.service->sessions(subscriber, now)},
                        {"blocked", subject_.service->blocks(subscriber)}};
          }));
  });
  http_->Get("/protection", [this](const Request& request, Response& response) {
    const auto number = parse<std::uint64_t>(request.get_param_value("title"));
    if (!number) return refuse(response, 400, "title must be a whole number");
    reply(response, 200, ask([this, id = TitleId{*number}](Time) {
            const Title* title = subject_.directory->find(id);
            return Json{{"protected", title != nullptr && title->protection}};
          }));
  });
  const auto add_order = [this](const char* path, const char* doing, auto obey) {
    http_->Post(path, [=, this](const Request& request, Response& response) {
      spdlog::info("{}, as {} asked", doing, request.remote_addr);
      reply(response, 200, ask([this, obey](Time now) {
              obey(*subject_.service, now);
              return subject_.status(now);
            }));
    });
  };
  add_order("/drain", "draining", [](Service& service, Time now) { service.drain(now); });
  add_order("/leave", "giving up its films",
            [](Service& service, Time) { service.give_up_films(); });
  add_order("/undrain", "taking work again", [](Service& service, Time) { service.undrain(); });
  http_->Post("/join", [this](const Request& request, Response& response) {
    const std::string hub = request.get_param_value("hub");
    spdlog::info("joining the hub {:?}, as {} asked", hub, request.remote_addr);
    reply(response, 200, ask([this, hub](Time now) {
            subject_.service->join_hub(hub);
            return subject_.status(now);
          }));
  });
  http_->Post("/budget", [this](const Request& request, Response& response) {
    using cluster::Budgets;
    const std::optional<double> streams = parse<double>(request.get_param_value("streams"));
    const bool possible = streams >= Budgets::kFewestStreams && streams <= Budgets::kMostStreams;
    if (!possible) {
      return refuse(response, 400,
                    fmt::format("streams must be a number from {} to {}", Budgets::kFewestStreams,
                                Budgets::kMostStreams));
    }
    spdlog::info("the budget is now {} streams, as {} asked", *streams, request.remote_addr);
    reply(response, 200, ask([this, streams](Time now) {
            subject_.service->set_budget(*streams);
            return subject_.status(now);
          }));
  });
}

// That of the title on view, with the sessions of its renditions, and of any retired titles of
// the same name.
Json AdminServer::view_of(const std::string& name, Time now) const {
  Json view;
  std::vector<TitleId> assets;
  for (const Title* edition : subject_.directory->all_named(name)) {
    std::ranges::copy(edition->assets_of_edition(), std::back_inserter(assets));
  }
  for (const TitleId asset : assets) {
    const Title* title = subject_.directory->find(asset);
    if (title == nullptr) continue;
    const Json own = subject_.service->title(*title, now);
    if (view.is_null()) {
      view = own;
    } else if (own.contains("sessions")) {
      std::ranges::copy(own["sessions"], std::back_inserter(view["sessions"]));
    }
  }
  return view;
}

Json AdminServer::ask(std::function<Json(Time)> question) const {
  auto task = std::make_shared<std::packaged_task<Json(Time)>>(std::move(question));
  std::future<Json> answer = task->get_future();
  subject_.loop.post([task](Time now) { (*task)(now); });
  if (answer.wait_for(kPatience) != std::future_status::ready) {
    throw Error("the node's loop gave no answer in {} s", kPatience.count());
  }
  return answer.get();
}

}  // namespace kvod::daemon
