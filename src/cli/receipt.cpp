#include "audit/door_source.hpp"
#include "cli/entry_words.hpp"
#include "cli/gateway_options.hpp"
#include "cli/told_ids.hpp"
#include "client/socket_shell.hpp"
#include "client/text_forms.hpp"
#include "cluster/operator_keys.hpp"
#include "gateway/entry_json.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

constexpr std::size_t most_receipt_bytes = 1 * mib;

struct FetchOptions : GatewayOptions {
  std::optional<TransferName> id;
  std::optional<BookId> book;
  std::optional<Position> position;
  std::vector<std::filesystem::path> clerk_keys;
};

struct VerifyOptions {
  std::filesystem::path genesis;
  std::filesystem::path file;
  std::string held_since;
};

Expected<Receipt> fetch_as_gateway(const FetchOptions& options) {
  const auto local = options.open_to_read();
  KEELHOLD_TRY(local);
  const auto acting = options.act_for(*local, 0);
  KEELHOLD_TRY(acting);
  Gateway& gateway = (*acting)->gateway;
  const Time deadline = (*acting)->client.now() + options.timeout();
  const BookId book = options.book.value_or(gateway.id());
  auto receipt = (*acting)->await<Receipt>([&](auto done) {
    if (options.id) return gateway.receipt(book, options.id->number, deadline, std::move(done));
    gateway.receipt_at(*options.position, deadline, std::move(done));
  });
  if (receipt && (!options.id || is_verdict_on(*options.id, receipt->proven.entry))) return std::move(*receipt);
  if (options.id && (receipt || receipt.error() == ReadError::not_found)) {
    if (receipt || options.id->check != 0) return failure("{}", why_no_verdict(*options.id));
    return failure("the journal has no entry for id {} of gateway {}", options.id->number, book);
  }
  if (receipt.error() != ReadError::unavailable) return failure("{}", explain(receipt.error(), gateway));
  return failure("no proof in {} s, which says nothing about the transfer: {}", options.timeout_s,
                 gateway.router().trouble());
}

Expected<Receipt> fetch_as_clerk(const FetchOptions& options) {
  const auto cluster = load_cluster(options.directory / "genesis");
  KEELHOLD_TRY(cluster);
  const auto key = load_clerk_key(*cluster, ClusterDirectory(options.directory), options.clerk_keys);
  KEELHOLD_TRY(key);
  const std::optional<u64> index = cluster->positions().index_of(*options.position);
  if (!index) return failure("no entry has position {}, which a recovery has skipped", *options.position);
  SocketShell shell;
  return DoorSource(*cluster, shell, *key, {}, options.timeout()).receipt(*index);
}

Expected<> fetch(const FetchOptions& options, Output& output) {
  if (!options.id && !options.position)
    return failure("name the transfer by --gateway and --id, or by --position");
  const auto receipt = options.gateway ? fetch_as_gateway(options) : fetch_as_clerk(options);
  KEELHOLD_TRY(receipt);
  output.json["receipt"] = to_text(*receipt);
  output.say("{}", to_text(*receipt));
  return {};
}

std::string_view advice(ReceiptFlaw flaw) {
  switch (flaw) {
    case ReceiptFlaw::malformed:
      return "this is not a receipt, or not a whole one, or there is other text around it";
    case ReceiptFlaw::other_cluster:
      return "this receipt is not from the cluster of that genesis file";
    case ReceiptFlaw::not_in_journal:
      return "this receipt is false: its entry is not in the journal that it shows";
    case ReceiptFlaw::not_attested:
      return "too few seats have signed this receipt, or the warden of one has been replaced";
    case ReceiptFlaw::expired:
      return "this receipt had expired, and a retired key may have been stolen: fetch it again, or, if you "
             "have had this very file since it was fresh, say when with --held-since";
    case ReceiptFlaw::premature:
      return "this receipt cannot have existed yet at that time: check the clock, or --held-since";
  }
  return {};
}

constexpr std::string_view to_string(EntryKind kind) {
  switch (kind) {
    case EntryKind::transfer:
      return "transfer";
    case EntryKind::void_ids:
      return "void_ids";
    case EntryKind::funding:
      return "funding";
    case EntryKind::opening:
      return "opening";
    case EntryKind::admission:
      return "admission";
    case EntryKind::revocation:
      return "revocation";
    case EntryKind::set_time:
      return "set_time";
  }
  return {};
}
static_assert(to_string(EntryKind{static_cast<u8>(highest(EntryKind{})) + 1}).empty(),
              "highest() must name the last");

std::string in_words(const JournalEntry& entry) {
  switch (entry.kind) {
    case EntryKind::transfer:
      break;
    case EntryKind::void_ids:
      return fmt::format("Gateway {}'s {} ids from {} on are void. A payment that had one may have been made under another.", entry.gateway,
                         entry.amount, entry.id);
    case EntryKind::funding:
      return fmt::format("No transfer: the operators' order {} (funding of account {} with {}) ended as {}.",
                         entry.id, entry.credit, entry.amount, to_string(entry.outcome));
    case EntryKind::opening:
    case EntryKind::admission:
    case EntryKind::revocation:
    case EntryKind::set_time:
      return fmt::format("No transfer: the operators' order {} ({}) ended as {}.", entry.id,
                         to_string(entry.kind), to_string(entry.outcome));
  }
  const std::string what =
      fmt::format("{} from account {} to account {} (gateway {}, id {}, reference \"{}\")", entry.amount,
                  entry.debit, entry.credit, entry.gateway, entry.id, format_reference(entry.reference));
  if (entry.outcome == Outcome::ok) return fmt::format("Settled: {}.", what);
  return fmt::format("Declined as {}, so nothing moved: {}.", to_string(entry.outcome), what);
}

// What an entry of any kind and format has, under the names that the other verifiers give it.
nlohmann::ordered_json head_fields(std::string_view kind, std::string_view outcome, const auto& entry) {
  return {{"kind", kind},           {"outcome", outcome},     {"debit", entry.debit},
          {"credit", entry.credit}, {"amount", entry.amount}, {"reference", format_reference(entry.reference)}};
}

// Each returns the entry's time.
Time describe(const JournalEntry& entry, Position position, Output& output) {
  output.json.update(head_fields(to_string(entry.kind), to_string(entry.outcome), entry));
  output.json.update({{"type", to_string(entry.kind)}, {"gateway", entry.gateway}, {"id", entry.id}});
  if (entry.kind == EntryKind::transfer)
    output.json.update(as_in_http([&](JsonObject& json) { add_verdict(json, position, entry); }));
  output.say("{}", in_words(entry));
  return entry.time;
}

Time describe(const EntryView& view, Position position, Output& output) {
  const auto entry = decode_view(view);
  if (entry) {
    output.json.update(head_fields(to_string(entry->type()), to_string(entry->verdict), *entry));
    output.json.update(as_in_http([&](JsonObject& json) { add_entry(json, position, *entry); }));
    output.say("{}", cli::in_words(*entry));
  } else {
    output.json["kind"] = "unknown";
    output.say("The entry is of a kind that only a later release can read.");
  }
  return view.head.time;
}

void report(const Receipt& receipt, Position position, Time at, Output& output) {
  const BlockHeader& header = receipt.attested.header;
  std::vector<Seat> seats;
  seats.reserve(receipt.attested.endorsements.size());
  for (const Endorsement& endorsement : receipt.attested.endorsements) seats.push_back(endorsement.seat());
  output.json = {{"proved", true}};
  const Time made =
      std::visit([&](const auto& entry) { return describe(entry, position, output); }, receipt.proven.entry);
  output.json.update({{"time", format_time(made)},
                      {"position", position},
                      {"journal_size", header.journal_size},
                      {"journal_root", to_hex(header.journal_root)},
                      {"seats", seats},
                      {"as_of", format_time(at)},
                      {"expires", format_time(expiry_of(receipt))}});
  output.say("  entry    at position {}, made at {}; it is final", position, format_time(made));
  output.say("  journal  {} entries with root {}, attested by seats {}", header.journal_size,
             to_hex(header.journal_root), fmt::join(seats, ", "));
  output.say("  as of    {}. It convinces only those who had it before {}", format_time(at),
             format_time(expiry_of(receipt)));
}

Expected<> verify(const VerifyOptions& options, Output& output) {
  output.json["proved"] = false;
  const auto cluster = load_cluster(options.genesis);
  KEELHOLD_TRY(cluster);
  const auto text = load_text(options.file, most_receipt_bytes);
  KEELHOLD_TRY(text);
  // Only now: the bearer of a receipt that comes through a pipe could keep it back until more keys are
  // stolen.
  const Time now = Clock().now();
  const auto at = options.held_since.empty() ? now : parse_time(options.held_since);
  if (!at || *at > now) return failure("--held-since takes a time in the past, such as {}", format_time(now));
  const auto receipt = verify_receipt(*cluster, *text, *at);
  if (!receipt) {
    output.json["flaw"] = to_string(receipt.error());
    return failure("{}", advice(receipt.error()));
  }
  const bool is_invented = receipt->proven.position < cluster->invented_entries();
  if (is_invented)
    output.say("INVENTED for a trial, as the genesis file says: no gateway signed this transfer.");
  report(*receipt, position_of(*receipt, *cluster), *at, output);
  output.json["invented"] = is_invented;
  return {};
}

}  // namespace

Action receipt_command(CLI::App& command) {
  command.require_subcommand(1);
  auto wanted = std::make_shared<FetchOptions>();
  CLI::App* fetching = command.add_subcommand("fetch", "Print a fresh proof of a transfer of any age");
  wanted->add_to(*fetching);
  fetching->get_option("--gateway")->description("The gateway to act as");
  const auto take_id = [wanted](const std::string& text) {
    wanted->id = TransferName::parse(text);
    if (!wanted->id) throw CLI::ValidationError("--id", "needs an id as it was told: a whole number, or two with a dash");
  };
  fetching->add_option_function<std::string>("--id", take_id, "The id that the gateway gave it")->needs("--gateway");
  add_number(*fetching, "--book", wanted->book, "The book of that id (default: the number in --gateway)")
      ->needs("--id");
  fetching
      ->add_option(
          "--position", wanted->position,
          "Or its place in the journal. This takes a gateway of either party, or else the clerk's key")
      ->transform(whole_number())
      ->excludes("--id");
  fetching->add_option("--clerk-key", wanted->clerk_keys, "That key's file, if it is not in the directory")
      ->needs("--position")
      ->excludes("--gateway");

  auto given = std::make_shared<VerifyOptions>();
  CLI::App* verifying = command.add_subcommand("verify", "Check a receipt offline, and say what it proves");
  verifying->add_option("file", given->file, "The receipt")->required();
  verifying->add_option("--genesis", given->genesis, "The cluster's genesis file")->required();
  verifying->add_option("--held-since", given->held_since,
                        "When you yourself got this file, as 2027-01-31T18:30:00Z (default: now)");
  return [=](Output& output) { return fetching->parsed() ? fetch(*wanted, output) : verify(*given, output); };
}

}  // namespace keelhold::cli
