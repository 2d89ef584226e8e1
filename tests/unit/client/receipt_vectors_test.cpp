// Holds the verifier to clients/receipt-vectors.json, as the TypeScript one is held. After a change of
// format, KEELHOLD_WRITE_VECTORS=1 makes this test write that file anew.

#include <gtest/gtest.h>
#include <sodium.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "client/core/receipt.hpp"
#include "client/text_forms.hpp"
#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold::fakes {
namespace {

using Json = nlohmann::ordered_json;

constexpr Time granted{std::chrono::seconds(1'700'000'000)};
constexpr Time expires = granted + 20min;
constexpr Position journal_size = 11;

JournalEntry entry_at(Position position) {
  if (position == 1)
    return {.kind = EntryKind::void_ids, .gateway = 3, .id = 1, .amount = 9, .time = granted};
  return {.outcome = position == 2 ? Outcome::insufficient_funds : Outcome::ok,
          .gateway = 3,
          .id = 10 + position,
          .debit = 1,
          .credit = 2,
          .amount = limits::money - position,
          .reference = *parse_reference(position == 5 ? "rent" : "00ff00ff00ff00ff00ff00ff00ff00ff"),
          .time = granted};
}

Bytes new_entry_at(Position position) {
  const JournalEntry old = entry_at(position);
  Entry entry{.verdict = verdict_of(old.outcome),
              .first_member = 1,
              .time = granted,
              .debit = old.debit,
              .credit = old.credit,
              .amount = old.amount,
              .reference = old.reference,
              .seed = {7},
              .first = {.sequence = position + 1, .book = old.gateway, .id = old.id},
              .tail = tail::VoidIds{}};
  if (old.kind == EntryKind::void_ids) return encode_entry(entry);
  entry.first.signer = old.gateway;
  entry.first.key = {static_cast<u8>(position)};
  entry.first.count = 1;
  if (entry.verdict == Verdict::ok) {
    entry.second_member = 2;
    entry.second.sequence = 40 + position;
  }
  entry.tail = tail::Transfer{position == 5 ? PaymentDetails{2, "invoice-17", "Miete f\u00fcr Mai"}
                                            : PaymentDetails{}};
  if (position == 6) entry.tail = tail::Hold{60, granted + 60s};
  return encode_entry(entry);
}

// Makes receipts with every key of a cluster in hand.
class Forge {
 public:
  explicit Forge(Genesis genesis, int format = 1)
      : cluster_(Cluster::from(std::move(genesis)).value()), format_(format) {
    for (Position position = 0; position < journal_size; ++position)
      journal_.append(leaf_of(shown(position)).value());
    header_ = {.height = {9}, .time = granted, .journal_size = journal_size, .journal_root = journal_.root()};
    header_.roster.assign(cluster_.seats(), {1});
  }

  const Cluster& cluster() const { return cluster_; }

  Endorsement endorse(LeaseTerms terms, const SigningKey& warden) const {
    const SigningKey key = test_key("replica", terms.seat);
    terms.key = key.public_key();
    if (terms.starts == Time()) terms.starts = granted;
    if (terms.expires == Time()) terms.expires = expires;
    return Identity{key, grant_lease(cluster_, warden, terms)}.endorse(cluster_, digest_of(header_));
  }
  Endorsement endorse(const LeaseTerms& terms) const {
    return endorse(terms, TestCluster::warden_key(terms.seat));
  }
  Endorsement seat(Seat number) const { return endorse({.seat = number}); }

  // Needs no secret. If the key is a point of small order and the challenge a multiple of 8, the key drops
  // out of Ed25519's equation, and OpenSSL checks no more than that equation.
  Signature sign_for_weak(const PublicKey& key, const Digest& subject) const {
    for (std::array<u8, 32> scalar{1};; ++scalar[0]) {
      std::array<u8, 32> point{};
      EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()), 0);
      const Bytes hashed = encode(std::array{point, key, cluster_.id(), subject});
      std::array<u8, 64> hash{};
      std::array<u8, 32> challenge{};
      crypto_hash_sha512(hash.data(), hashed.data(), hashed.size());
      crypto_core_ed25519_scalar_reduce(challenge.data(), hash.data());
      if (challenge[0] % 8 == 0) return std::bit_cast<Signature>(std::array{point, scalar});
    }
  }

  SignedWardenList appoint(const WardenList& list, const std::vector<u16>& operators = {0, 2}) const {
    SignedWardenList wardens{list};
    for (const u16 index : operators) {
      wardens.signatures.push_back({index, cluster_.sign(TestCluster::operator_key(index), digest_of(list))});
    }
    return wardens;
  }

  Receipt receipt(std::vector<Endorsement> endorsements, Position position = 5) const {
    return {cluster_.id(),
            {position, shown(position), journal_.path(position)},
            {header_, std::move(endorsements)}};
  }
  Receipt good(Position position = 5) const { return receipt({seat(0), seat(1)}, position); }

 private:
  ShownEntry shown(Position position) const {
    return format_ == 1 ? ShownEntry(entry_at(position)) : view_of(new_entry_at(position), 1).value();
  }

  Cluster cluster_;
  int format_;
  MerkleTree journal_;
  BlockHeader header_;
};

Genesis genesis_of(Seat seats, std::optional<Descent> descent = {}) {
  Genesis genesis = TestCluster({.seats = seats, .replica_hosts = 1, .vault_hosts = 1}).cluster().genesis();
  // So that the vectors have every part of the format.
  if (descent) genesis.invented = HistoryPlan{.seed = 7, .segments = 1};
  genesis.seats[0].agents = {test_key("agent").public_key()};
  genesis.descent = std::move(descent);
  genesis.version = {seats == 8 ? LedgerVersion{4} : first_ledger_version};
  return genesis;
}

Json what_it_proves(const ProvenEntry& proven) {
  if (const auto* view = std::get_if<EntryView>(&proven.entry)) {
    const Entry entry = decode_view(*view).value();
    Json fields{
        {"position", std::to_string(proven.position)}, {"outcome", to_string(entry.verdict)},
        {"debit", std::to_string(entry.debit)},        {"credit", std::to_string(entry.credit)},
        {"amount", std::to_string(entry.amount)},      {"reference", format_reference(entry.reference)}};
    if (const FirstSide* side = view->first_side())
      fields.update({{"gateway", std::to_string(side->book)}, {"id", std::to_string(side->id)}});
    return fields;
  }
  const auto& entry = std::get<JournalEntry>(proven.entry);
  return {{"position", std::to_string(proven.position)}, {"outcome", to_string(entry.outcome)},
          {"gateway", std::to_string(entry.gateway)},    {"id", std::to_string(entry.id)},
          {"debit", std::to_string(entry.debit)},        {"credit", std::to_string(entry.credit)},
          {"amount", std::to_string(entry.amount)},      {"reference", format_reference(entry.reference)}};
}

// The same number plus the order of Ed25519's group, which a lax verifier takes for the same signature.
Signature stretched(Signature signature) {
  std::array<u8, 32> order{};
  from_hex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010", order);
  unsigned carry = 0;
  for (std::size_t index = 0; index < order.size(); ++index, carry >>= 8) {
    carry += signature[32 + index] + order[index];
    signature[32 + index] = static_cast<u8>(carry);
  }
  return signature;
}

class VectorWriter {
 public:
  Json write() {
    add_good_ones();
    add_wrong_texts();
    add_wrong_entries();
    add_wrong_signers();
    add_wrong_times();
    add_replaced_wardens();
    add_weak_keys();
    add_format_3();
    add_spare_seats();
    Json genesis;
    for (const auto& [name, forge] :
         {std::pair("four", &four_), {"seven", &seven_}, {"recovered", &recovered_}, {"eight", &eight_}, {"nine", &nine_}}) {
      genesis[name] = to_hex(encode(forge->cluster().genesis()));
    }
    return {{"genesis", genesis}, {"receipts", receipts_}};
  }

 private:
  Json& add(const char* name, const char* verdict, const std::string& text) {
    return receipts_.emplace_back(Json{{"name", name},
                                       {"verdict", verdict},
                                       {"genesis", "four"},
                                       {"at", format_time(granted)},
                                       {"receipt", text}});
  }

  Json& add(const char* name, const char* verdict, const Receipt& receipt) {
    Json& vector = add(name, verdict, to_text(receipt));
    if (vector["verdict"] == "proved") vector["proves"] = what_it_proves(receipt.proven);
    return vector;
  }

  void add_changed(const char* name, const char* verdict, const std::function<void(Receipt&)>& change) {
    Receipt receipt = four_.good();
    change(receipt);
    add(name, verdict, receipt);
  }

  // The second seat's endorsement is good.
  Json& add_signed_by(const char* name, const char* verdict, const Endorsement& first) {
    return add(name, verdict, four_.receipt({first, four_.seat(1)}));
  }

  void add_good_ones() {
    add("a settled transfer", "proved", four_.good());
    add("void ids", "proved", four_.good(1));
    add("a decline", "proved", four_.good(2));
    add("the last entry, which lacks siblings", "proved", four_.good(journal_size - 1));
    add("more seats than needed", "proved", four_.receipt({four_.seat(3), four_.seat(0), four_.seat(2)}));
    add("three of seven", "proved",
        seven_.receipt({seven_.seat(0), seven_.seat(4), seven_.seat(6)}))["genesis"] = "seven";
    add("a recovered cluster", "proved", recovered_.good())["genesis"] = "recovered";
  }

  // A third of eight seats is two, but f is 1.
  void add_spare_seats() {
    add("two of eight", "proved", eight_.receipt({eight_.seat(2), eight_.seat(7)}))["genesis"] = "eight";
    add("one of eight", "not_attested", eight_.receipt({eight_.seat(7)}))["genesis"] = "eight";
    add("three of nine", "proved", nine_.receipt({nine_.seat(0), nine_.seat(4), nine_.seat(8)}))["genesis"] = "nine";
    add("two of nine", "not_attested", nine_.good())["genesis"] = "nine";
  }

  void add_wrong_texts() {
    const std::string text = to_text(four_.good());
    add("nothing", "malformed", "");
    add("cut short", "malformed", text.substr(0, text.size() - 2));
    add("half a byte more", "malformed", text + "0");
    add("a byte more", "malformed", text + "00");
    add("another version", "malformed", "keelhold-receipt-2" + text.substr(text.find(':')));
    add_changed("an unknown kind", "malformed",
                [](Receipt& r) { std::get<JournalEntry>(r.proven.entry).kind = EntryKind{7}; });
    add("from before a recovery", "other_cluster", four_.good())["genesis"] = "recovered";
  }

  void add_wrong_entries() {
    const char* flaw = "not_in_journal";
    add_changed("another amount", flaw, [](Receipt& r) { --std::get<JournalEntry>(r.proven.entry).amount; });
    add_changed("another position", flaw, [](Receipt& r) { r.proven.position = 4; });
    add_changed("a position beyond the end", flaw, [](Receipt& r) { r.proven.position += 16; });
    add_changed("a short path", flaw, [](Receipt& r) { r.proven.path.pop_back(); });
    add_changed("a long path", flaw, [](Receipt& r) { r.proven.path.emplace_back(); });
    add_changed("a journal of the forger's own", "not_attested", [](Receipt& r) {
      r.proven = {0, r.proven.entry, {}};
      r.attested.header.journal_size = 1;
      r.attested.header.journal_root = leaf_of(r.proven.entry).value();
    });
  }

  void add_wrong_signers() {
    const char* flaw = "not_attested";
    add("nobody", flaw, four_.receipt({}));
    add("one of four", flaw, four_.receipt({four_.seat(0)}));
    add("two of seven", flaw, seven_.good())["genesis"] = "seven";
    add_signed_by("two processes of one seat", flaw, four_.endorse({.seat = 1, .incarnation = {2}}));
    add_signed_by("a seat that there is not", flaw, four_.seat(4));
    add_signed_by("a vault", flaw, four_.endorse({.role = Role::vault}));
    add_signed_by("a door", flaw, four_.endorse({.role = Role::door, .slot = 1}));
    add_signed_by("a replica with a door's slot", flaw, four_.endorse({.slot = 1}));
    add_signed_by("a lease from another seat's warden", flaw, four_.endorse({}, TestCluster::warden_key(1)));
    add_signed_by("an endorsement for another cluster", flaw, recovered_.seat(0));
    add("enough, and a false one", flaw, four_.receipt({four_.seat(0), four_.seat(1), recovered_.seat(2)}));
    add_changed("a prolonged lease", flaw,
                [](Receipt& r) { r.attested.endorsements[0].lease.terms.expires += 1s; });
    add_changed("a signature that is not canonical", flaw, [](Receipt& r) {
      r.attested.endorsements[0].signature = stretched(r.attested.endorsements[0].signature);
    });
  }

  void add_wrong_times() {
    add("just in time", "proved", four_.good())["at"] = format_time(expires - 1s);
    add("as its leases end", "expired", four_.good())["at"] = format_time(expires);
    add_signed_by("one retired key", "expired", four_.endorse({.expires = granted - 1h}));
    add("by a clock that is a little behind", "proved", four_.good())["at"] = format_time(granted - 4s);
    add("by a clock that is further behind", "premature", four_.good())["at"] = format_time(granted - 5s);
    add_signed_by("a short lease that has not started", "premature",
                  four_.endorse({.starts = expires - 1min}));
    add_signed_by("a lease without end", "premature", four_.endorse({.expires = never}));
  }

  void add_replaced_wardens() {
    const char* flaw = "not_attested";
    const SigningKey second = test_key("second warden");
    const WardenList list = WardenList().with_next(0, second.public_key());
    const SignedWardenList wardens = four_.appoint(list);
    const auto under = [&](const SignedWardenList& shown, Term term = 1) {
      return four_.endorse({.incarnation = start_of_term(term) + 1, .wardens = shown}, second);
    };
    add_signed_by("a new warden", "proved", under(wardens));
    add_signed_by("a new warden that one operator appointed", flaw, under(four_.appoint(list, {0})));
    add_signed_by("a new warden that one operator appointed twice", flaw, under(four_.appoint(list, {0, 0})));
    add_signed_by("a new warden that a stranger helped appoint", flaw, under(four_.appoint(list, {0, 3})));
    add_signed_by("a new warden of another cluster", flaw, under(recovered_.appoint(list)));
    add_signed_by("a new warden that resumes an old replica", "proved", under(wardens, 0));
    add_signed_by("an old warden that shows its successor's list", flaw, four_.endorse({.wardens = wardens}));
    add_signed_by("a new warden that claims a later term", flaw, under(wardens, 2));
    add_signed_by("an old warden that claims the next term", flaw,
                  four_.endorse({.incarnation = start_of_term(1)}));
    add("an old warden beside a lease that knows better", flaw,
        four_.receipt({four_.seat(0), four_.endorse({.seat = 1, .wardens = wardens})}));
    const SignedWardenList rival = four_.appoint(WardenList().with_next(0, test_key("rival").public_key()));
    add("a new warden beside a lease that names a rival for its term", flaw,
        four_.receipt({under(wardens), four_.endorse({.seat = 1, .wardens = rival})}));
    add_signed_by("a new warden, for one whose list names a rival", flaw, under(wardens))["warden_list"] =
        to_hex(encode(rival));
    const SignedWardenList twin = four_.appoint(WardenList().with_next(1, second.public_key()));
    add("one new warden for two seats, by two lists", flaw,
        four_.receipt(
            {under(wardens),
             four_.endorse({.seat = 1, .incarnation = start_of_term(1) + 1, .wardens = twin}, second)}));
    add("an old warden, for one who has the list", flaw, four_.good())["warden_list"] =
        to_hex(encode(wardens));
    add_signed_by("a new warden, for one who has the list", "proved", under(wardens))["warden_list"] =
        to_hex(encode(wardens));
  }

  void add_weak_keys() {
    // Operators sign such a list when they replace one seat's warden while another's term has two keys.
    const SignedWardenList wardens = four_.appoint(WardenList().with_next(0, nobody));
    Endorsement forged = four_.endorse({.incarnation = start_of_term(1) + 1, .wardens = wardens});
    forged.lease.signature = four_.sign_for_weak(nobody, digest_of(forged.lease.terms));
    add_signed_by("a stranger, as the warden of a term that nobody holds", "not_attested", forged);

    for (const auto& [name, hex] :
         {std::pair("a key of order 1", "0100000000000000000000000000000000000000000000000000000000000000"),
          {"a key of order 1, not reduced",
           "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"},
          {"a key of order 2", "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"},
          {"a key of order 8", "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"},
          {"another key of order 8", "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"}}) {
      Endorsement weak = four_.seat(0);
      LeaseTerms terms = weak.lease.terms;
      from_hex(hex, terms.key);
      weak.lease = grant_lease(four_.cluster(), TestCluster::warden_key(0), terms);
      weak.signature = four_.sign_for_weak(terms.key, digest_of(four_.good().attested.header));
      add_signed_by(name, "not_attested", weak);
    }
  }

  void add_format_3() {
    const auto add_view = [&](const char* name, const char* verdict,
                              const std::function<void(EntryView&)>& change) {
      Receipt receipt = new_.good();
      change(std::get<EntryView>(receipt.proven.entry));
      add(name, verdict, receipt);
    };
    add("format 3: a transfer with texts, as its payer sees it", "proved", new_.good());
    add_view("format 3: as its payee sees it", "proved",
             [](EntryView& v) { v = view_of(new_entry_at(5), 2).value(); });
    add_view("format 3: both sides sealed", "proved",
             [](EntryView& v) { v = view_of(new_entry_at(5), {}).value(); });
    add("format 3: void ids", "proved", new_.good(1));
    add("format 3: a decline", "proved", new_.good(2));
    add("format 3: a hold", "proved", new_.good(6));
    add("format 3: a plain transfer", "proved", new_.good(journal_size - 1));
    const std::string text = to_text(new_.good());
    add("format 3: called a receipt of kind 1", "malformed", "keelhold-receipt-1" + text.substr(text.find(':')));
    add("format 3: called a receipt of kind 3", "malformed", "keelhold-receipt-3" + text.substr(text.find(':')));
    const char* flaw = "not_in_journal";
    add_view("format 3: another amount", flaw, [](EntryView& v) { --v.head.amount; });
    add_view("format 3: another id", flaw, [](EntryView& v) { ++std::get<1>(v.first).side.id; });
    add_view("format 3: another seal", flaw, [](EntryView& v) { std::get<Seal>(v.second)[0] ^= 1; });
    add_view("format 3: another text", flaw, [](EntryView& v) { v.tail.back() ^= 1; });
  }

  Forge four_{genesis_of(4)};
  Forge new_{genesis_of(4), 2};
  Forge seven_{genesis_of(7)};
  Forge eight_{genesis_of(8)};
  Forge nine_{genesis_of(9)};
  Forge recovered_{genesis_of(4, Descent{.origin = four_.cluster().id(),
                                         .survivors = {0, 2},
                                         .trusted = 2,
                                         .accepted = {0},
                                         .flaws = {{0, LogFlaw::Kind::damaged}}})};
  Json receipts_ = Json::array();
};

template <class T>
T decode_hex(const std::string& text) {
  Bytes bytes(text.size() / 2);
  EXPECT_TRUE(from_hex(text, bytes));
  return decode<T>(bytes).value();
}

TEST(ReceiptVectors, EachGetsItsVerdict) {
  const Json fresh = VectorWriter().write();
  // Saves writing the vectors by hand. Off, or the test would bless any change; turn it on once after
  // changing the receipt's format on purpose. No gain was measured. See journal/receipts-expire.md.
  if (std::getenv("KEELHOLD_WRITE_VECTORS") != nullptr)
    std::ofstream(RECEIPT_VECTORS) << fresh.dump(1) << '\n';
  const Json vectors = Json::parse(std::ifstream(RECEIPT_VECTORS));
  ASSERT_TRUE(vectors == fresh)
      << "Run this with KEELHOLD_WRITE_VECTORS=1, and mend clients/typescript to match";

  for (const Json& vector : vectors["receipts"]) {
    SCOPED_TRACE(vector["name"].get<std::string>());
    const auto wardens = vector.contains("warden_list") ? decode_hex<SignedWardenList>(vector["warden_list"])
                                                        : SignedWardenList();
    const auto genesis = decode_hex<Genesis>(vectors["genesis"][vector["genesis"].get<std::string>()]);
    const auto receipt =
        verify_receipt(Cluster::from(genesis, wardens).value(), vector["receipt"].get<std::string>(),
                       parse_time(vector["at"].get<std::string>()).value());
    EXPECT_EQ(receipt ? "proved" : to_string(receipt.error()), vector["verdict"].get<std::string>());
    if (receipt && vector.contains("proves")) {
      EXPECT_EQ(what_it_proves(receipt->proven), vector["proves"]);
    }
  }
}

}  // namespace
}  // namespace keelhold::fakes
