#include "gateway/nacha_files.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"
#include "gateway/requests.hpp"
#include "http/server.hpp"
#include "http/target.hpp"

namespace keelhold {
namespace {

// The rest are in the file of returns.
constexpr std::size_t max_listed_declines = 1000;

void add_total(JsonObject& json, std::string_view name, u64 count, Amount sum) {
  JsonObject& total = json[name].emplace_object();
  add_number(total, "count", count);
  add_number(total, "sum", sum);
}

HttpResponse refusal_of(const nacha::Failure& failure) {
  using enum nacha::Failure::Kind;
  if (failure.kind == unread) return refusal(problem_of(failure.error, failure.why));
  if (failure.kind == no_right) {
    return refusal(
        {problems::no_right,
         "The ledger does not give this gateway's key the right `pay`: see /v1/rights. This attempt "
         "did nothing, but another may have paid, or may yet."});
  }
  if (failure.kind == refused)
    return refusal({problems::bad_file,
                    fmt::format("This attempt did nothing, but another may have: {}.", failure.why)});
  return refusal(
      {problems::unavailable,
       fmt::format("Some of the file may have been paid ({}). Send it again, here or at another gateway.",
                   failure.why)});
}

// A web page cannot send this media type to another origin without asking first.
OrProblem<nacha::PayOptions> read_options(const HttpRequest& request) {
  const std::string_view type = request.header("content-type");
  const std::string_view coding = request.header("content-encoding");
  if (!boost::iequals(type.substr(0, type.find_first_of("; \t")), "application/x-nacha") ||
      (!coding.empty() && !boost::iequals(coding, "identity")))
    return problem(problems::not_nacha,
                   "Send the file uncompressed, with `Content-Type: application/x-nacha`.");
  if (request.headers.contains("idempotency-key"))
    return problem(problems::bad_header, "Remove the Idempotency-Key: a file's own header is its key.");
  nacha::PayOptions options{.book = read_book(request).value_or(std::nullopt)};
  for (const auto& [name, value] : parse_query(request.query).value_or(QueryParameters())) {
    if (name == "debit") {
      options.debit = parse_canonical_number(value);
      if (options.debit) continue;
      return problem(problems::bad_parameter, "Give as `debit` an account, in digits with no leading zero.");
    }
    if (name == "earlier") {
      options.earlier.emplace();
      if (value == "none") continue;
      return problem(problems::bad_parameter,
                     "Give `earlier` as none. Only `keelhold pay-file` takes files there.");
    }
    if (value != "true" && value != "false")
      return problem(problems::bad_parameter, fmt::format("Give `{}` as true or false.", name));
    (name == "rest" ? options.takes_rest : options.is_dry_run) = value == "true";
  }
  return options;
}

HttpResponse pay_file(std::string body, const nacha::PayOptions& options, nacha::Session& session,
                      Files& key_files) {
  const auto file = nacha::File::read(bytes_of(body));
  std::string().swap(body);
  if (!file) {
    return refusal({.type = problems::bad_file,
                    .detail = fmt::format("This attempt did nothing: {}.", file.error().message),
                    .is_final = true});
  }
  const auto report = nacha::pay(session, key_files, *file, options);
  if (!report) return refusal_of(report.error());
  // Clients repeat a 503 at once, and each repeat would have one more part declined.
  if (report->stopped_by)
    return refusal({problems::bad_file,
                    fmt::format("Some of the file is open, since {}.", nacha::explain_stop(*report))});
  JsonObject json = new_json_object();
  add_report(json, *file, *report);
  const auto has = [&](nacha::Status status) {
    return !options.is_dry_run && std::ranges::count(report->fates, status, &nacha::Fate::status) > 0;
  };
  for (const auto& [status, name, make] :
       {std::tuple(nacha::Status::rest, "rest_file", &nacha::rest_file),
        std::tuple(nacha::Status::declined, "returns_file", &nacha::returns_file)}) {
    if (!has(status)) continue;
    const auto text = make(*file, *report);
    if (!text) {
      return refusal(
          {problems::bad_file,
           fmt::format("What was paid stays paid, but there is no `{}`, since {}. `keelhold pay-file "
                       "--report` lists every entry.",
                       name, text.error().message)});
    }
    json[name] = *text;
  }
  return json_response(json);
}

}  // namespace

void NachaDesk::run(Job job, Respond respond) {
  if (jobs_ == max_jobs)
    return respond(
        refusal({problems::unavailable, fmt::format("This gateway is at work on {} files.", max_jobs)}));
  ++jobs_;
  auto work = [job = std::move(job), settings = settings_, is_stopped = is_stopped_] {
    ActingGateway acting(settings.local, settings.gateway, settings.local.key(settings.gateway).value());
    nacha::Session session(acting, settings.timeout, [&] { return is_stopped->load(); });
    return job(session, settings.key_files);
  };
  runtime_.run(Queue::store, std::move(work), [this, respond = std::move(respond)](HttpResponse response) {
    --jobs_;
    respond(std::move(response));
  });
}

std::size_t body_limit_for(const HttpRequest& head, const Access& access) {
  if (head.method != "POST" || head.path != "/v1/nacha") return HttpServer::most_body_bytes;
  const auto grant = access.check(head);
  return grant && (*grant)->rights.writes.pay ? NachaDesk::max_body_bytes : HttpServer::most_body_bytes;
}

void add_report(JsonObject& json, const nacha::File& file, const nacha::Report& report) {
  json["name"] = report.name;
  json["gateway"] = report.book;
  std::map<nacha::Status, std::pair<u64, Amount>> totals;
  JsonArray declines(json.storage());
  for (std::size_t index = 0; index < report.fates.size(); ++index) {
    const nacha::FileEntry& entry = file.entries()[index];
    const nacha::Fate& fate = report.fates[index];
    auto& [count, sum] = totals[fate.status];
    ++count;
    sum += entry.amount();
    if (fate.status != nacha::Status::declined || count > max_listed_declines) continue;
    JsonObject& decline = append_object(declines, 5);
    decline["line"] = entry.line;
    decline["trace"] = nacha::detail::trace.text(entry.records);
    add_number(decline, "amount", entry.amount());
    decline["reason"] = to_string(fate.verdict);
    add_number(decline, "position", fate.position);
  }
  for (const nacha::Status status : nacha::all_statuses)
    add_total(json, to_string(status), totals[status].first, totals[status].second);
  json["declined_entries"] = std::move(declines);
}

void add_incoming(JsonObject& json, WindowNumber window, const nacha::Incoming& incoming) {
  add_number(json, "window", window);
  add_total(json, "entries", incoming.count, incoming.sum);
  JsonArray& left_out = json["left_out"].emplace_array();
  for (const nacha::LeftOut& one : incoming.left_out) {
    JsonObject& item = append_object(left_out, 3);
    add_number(item, "position", one.position);
    add_number(item, "amount", one.amount);
    item["detail"] = one.why;
  }
}

void post_nacha(const HttpRequest& request, Exchange exchange) {
  auto options = read_options(request);
  if (!options) return exchange.respond(refusal(options.error()));
  options->may_read = exchange.grant->rights.read;
  Backend& backend = exchange.backend;
  options->admissions = backend.books.admissions();
  if (!options->admissions) return exchange.respond(backend.failed(ReadError::unavailable));
  auto job = [body = std::make_shared<std::string>(request.body), given = *options](nacha::Session& session,
                                                                                    Files& key_files) {
    return pay_file(std::move(*body), given, session, key_files);
  };
  backend.nacha->run(std::move(job), std::move(exchange.respond));
}

void get_window_as_nacha(const HttpRequest& /*request*/, Exchange exchange) {
  auto job = [window = exchange.name.number](nacha::Session& session, Files& /*key_files*/) {
    const auto incoming = nacha::read_incoming(session, window);
    if (!incoming) return refusal_of(incoming.error());
    JsonObject json = new_json_object();
    add_incoming(json, window, *incoming);
    json["file"] = incoming->file;
    return json_response(json);
  };
  exchange.backend.nacha->run(std::move(job), std::move(exchange.respond));
}

}  // namespace keelhold
