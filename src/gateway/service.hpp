#pragma once

#include "base/wait_histogram.hpp"
#include "gateway/access.hpp"
#include "gateway/keyed_transfers.hpp"

namespace keelhold {

// One gateway as an HTTP service, without the sockets. It runs on the gateway's thread.
class Service {
 public:
  struct Settings {
    Digest cluster{};
    GatewayId gateway = 0;
    Digest cursor_secret{};  // the same in every life of the gateway
    Duration timeout{};      // for the cluster's answer to one request
    Access access;
    // Asked when a payment, a look-up or a receipt names no gateway: whether this one serves those, for good.
    std::function<Expected<bool>()> claim_unnamed = [] { return false; };
    std::function<Time()> certificate_expiry = [] { return never; };
  };

  Service(Settings settings, Runtime& runtime, Gateway& gateway, SqliteOutbox& outbox)
      : settings_(std::move(settings)),
        runtime_(runtime),
        gateway_(gateway),
        outbox_(outbox),
        transfers_(gateway, outbox) {}

  void handle(const HttpRequest& request, const Respond& respond);

 private:
  struct Call {
    const HttpRequest& request;
    u64 number;     // the account or id in the path, if it has one
    Origin origin;  // if that id has one
    Time deadline;
    Respond respond;
  };

  struct Route {
    std::string_view method;
    std::string_view path;  // with "{}" for the number
    void (Service::*serve)(const Call&);
    bool is_about_transfers = false;           // whose keys and ids mean something at one gateway alone
    std::vector<std::string_view> parameters;  // of the query
  };

  struct Traffic {
    std::map<unsigned, u64> responses;  // by status
    WaitHistogram waits;
  };

  static const std::vector<Route>& routes();
  Respond counted(std::string_view path, Respond respond);
  void serve(const Route& route, const HttpRequest& request, const Respond& respond);

  OrProblem<> check_serves_unnamed();

  void post_transfer(const Call& call);
  void post_batch(const Call& call);
  void get_transfer(const Call& call);
  void get_receipt(const Call& call);
  void get_balance(const Call& call);
  void get_statement(const Call& call);
  void get_health(const Call& call);
  void get_metrics(const Call& call);

  using Render = std::function<HttpResponse(std::span<const TransferReply>)>;
  void pay(OrProblem<KeyedPayments> keyed, const Call& call, Render render);
  void read_account(const Call& call, std::size_t lines, Position from,
                    std::function<HttpResponse(const AccountReply&)> render);
  void send_receipt(TransferId id, Time deadline, const Respond& respond);
  std::string cursor_for(AccountId account, Position position) const;
  std::string trouble() const { return gateway_.trouble(); }
  HttpResponse no_answer() const;

  Settings settings_;
  Runtime& runtime_;
  Gateway& gateway_;
  const SqliteOutbox& outbox_;
  KeyedTransfers transfers_;
  std::optional<bool> serves_unnamed_;
  std::map<std::string_view, Traffic> traffic_;  // by a route's path
  // About transfers, by status. Prometheus sees no rise in a counter that first appears with the value 1.
  std::map<std::string_view, u64> first_answers_{
      {"settled", 0}, {"declined", 0}, {"unknown", 0}, {"held", 0}};
  StageCounter stages_;
};

}  // namespace keelhold
