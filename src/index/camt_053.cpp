// ISO 20022's camt.053.001.08. Elements must come in the schema's order.

#include <boost/algorithm/string/replace.hpp>
#include <pugixml.hpp>
#include <ranges>

#include "client/text_forms.hpp"
#include "index/statement_files.hpp"

namespace keelhold {
namespace {

using Node = pugi::xml_node;

constexpr std::size_t max_digits = 18;

// XML 1.0 has no way to write most control characters, U+FFFE or U+FFFF. Each becomes U+FFFD.
std::string writable(std::string_view text) {
  constexpr const char* replacement = "\xEF\xBF\xBD";
  std::string clean;
  for (const char byte : text) {
    const bool is_control = static_cast<u8>(byte) < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
    clean += is_control ? std::string_view(replacement) : std::string_view(&byte, 1);
  }
  for (const char* barred : {"\xEF\xBF\xBE", "\xEF\xBF\xBF"}) boost::replace_all(clean, barred, replacement);
  return clean;
}

// Each element of a path such as "Id/Othr/Id" is added unless it is there.
Node add(Node parent, std::string_view path) {
  for (const auto part : std::views::split(path, '/')) {
    const std::string name(part.begin(), part.end());
    const Node found = parent.child(name.c_str());
    parent = found ? found : parent.append_child(name.c_str());
  }
  return parent;
}

// The schema allows no empty text.
void put(Node parent, std::string_view path, std::string_view text) {
  if (!text.empty()) add(parent, path).text().set(writable(text).c_str());
}

// `to` is not in the period, and an importer books a closing balance on the day of its date.
std::string last_moment_of(const JsonValue& page) {
  const std::string to = text_at(page, "/to");
  const auto end = parse_time(to);
  const bool is_before =
      end && !page.as_object().contains("window") && parse_time(text_at(page, "/from")) < end;
  return is_before ? format_time(*end - 1s) : to;
}

// A statement is written one element at a time, since a tree takes ten times its size.
class CamtWriter : pugi::xml_writer {
 public:
  explicit CamtWriter(const Currency& currency) : currency_(currency) {}

  void begin(const JsonValue& page, Time now) {
    text_ +=
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08\">\n<BkToCstmrStmt>\n";
    put(root_, "GrpHdr/MsgId", text_at(page, "/statement_id"));
    put(root_, "GrpHdr/CreDtTm", format_time(now));
    flush();
    text_ += "<Stmt>\n";
    put(root_, "Id", text_at(page, "/statement_id"));
    put(root_, "ElctrncSeqNb", text_at(page, "/window"));
    put(root_, "FrToDt/FrDtTm", text_at(page, "/from"));
    put(root_, "FrToDt/ToDtTm", text_at(page, "/to"));
    put(root_, "Acct/Id/Othr/Id", text_at(page, "/account"));
    put(root_, "Acct/Ccy", currency_.code);
    put(root_, "Acct/Ownr/Id/OrgId/Othr/Id", text_at(page, "/member"));
    add_balance("OPBD", text_at(page, "/opening_balance"), text_at(page, "/from"));
    add_balance("CLBD", text_at(page, "/closing_balance"), last_moment_of(page));
    add_total("TxsSummry/TtlCdtNtries", page.at("credits"));
    add_total("TxsSummry/TtlDbtNtries", page.at("debits"));
    flush();
  }

  void add_line(const JsonValue& line) {
    const bool is_credit = !text_at(line, "/change").starts_with('-');
    const Node entry = root_.append_child("Ntry");
    put(entry, "NtryRef", text_at(line, "/position"));
    add_amount(entry, text_at(line, "/amount"), is_credit);
    put(entry, "Sts/Cd", "BOOK");
    put(entry, "BookgDt/DtTm", text_at(line, "/time"));
    put(entry, "ValDt/DtTm", text_at(line, "/time"));
    put(entry, "AcctSvcrRef", text_at(line, "/position"));
    add_transaction_code(add(entry, "BkTxCd"), line, is_credit);
    add_details(add(entry, "NtryDtls/TxDtls"), line, is_credit);
    flush();
  }

  void end(const JsonValue& page) {
    if (!page.at("final").as_bool()) put(root_, "AddtlStmtInf", "The period has not ended.");
    flush();
    text_ += "</Stmt>\n</BkToCstmrStmt>\n</Document>\n";
  }

  OrProblem<std::string> text() && {
    if (too_long_.empty()) return std::move(text_);
    return problem(
        problems::bad_parameter,
        fmt::format("The amount {} has over {} digits, which camt.053 cannot hold. Choose the format csv.",
                    too_long_, max_digits));
  }

 private:
  void write(const void* data, std::size_t size) override {
    text_.append(static_cast<const char*>(data), size);
  }

  void flush() {
    for (const Node element : root_.children()) {
      element.print(*this, "", pugi::format_raw);
      text_ += '\n';
    }
    root_.reset();
  }

  void add_amount(Node parent, const std::string& minor_units, bool is_credit) {
    if (minor_units.size() > max_digits) too_long_ = minor_units;
    put(parent, "Amt", currency_.written(minor_units));
    parent.child("Amt").append_attribute("Ccy").set_value(currency_.code.c_str());
    put(parent, "CdtDbtInd", is_credit ? "CRDT" : "DBIT");
  }

  void add_balance(std::string_view code, const std::string& amount, const std::string& time) {
    const Node balance = root_.append_child("Bal");
    put(balance, "Tp/CdOrPrtry/Cd", code);
    add_amount(balance, amount, true);
    put(balance, "Dt/DtTm", time);
  }

  void add_total(std::string_view path, const JsonValue& total) {
    const Node node = add(root_, path);
    put(node, "NbOfNtries", text_at(total, "/count"));
    if (const std::string sum = text_at(total, "/sum"); sum.size() <= max_digits)
      put(node, "Sum", currency_.written(sum));
  }

  // A return has the family of the payment that it undoes.
  static void add_transaction_code(Node code, const JsonValue& line, bool is_credit) {
    const std::string type = text_at(line, "/type");
    const bool is_payment = line.as_object().contains("debit");
    const bool is_return = type == "return";
    const char* family = is_credit != is_return ? "RCDT" : "ICDT";
    const char* kind = text_at(line, "/debit_member") == text_at(line, "/credit_member") ? "BOOK" : "DMCT";
    if (!is_payment) family = is_credit ? "MCOP" : "MDOP";
    if (!is_payment || is_return) kind = is_return ? "RRTN" : "OTHR";
    put(code, "Domn/Cd", is_payment ? "PMNT" : "ACMT");
    put(code, "Domn/Fmly/Cd", family);
    put(code, "Domn/Fmly/SubFmlyCd", kind);
    put(code, "Prtry/Cd", type);
  }

  void add_details(Node details, const JsonValue& line, bool is_credit) {
    // A return has the parties of its payment, in their first roles.
    const JsonValue* returned = line.as_object().if_contains("returned");
    const JsonValue& paid = returned != nullptr ? *returned : line;
    put(details, "Refs/AcctSvcrRef", text_at(line, "/position"));
    put(details, "Refs/InstrId", text_at(line, "/reference"));
    put(details, "Refs/EndToEndId", text_at(paid, "/end_to_end_id"));
    for (const std::string link : {"hold", "original"}) {
      if (!line.as_object().contains(link)) continue;
      put(details, "Refs/Prtry/Tp", link);
      put(details, "Refs/Prtry/Ref", text_at(line, "/" + link));
    }
    add_amount(details, text_at(line, "/amount"), is_credit);
    put(details, "RltdPties/Dbtr/Pty/Nm", text_at(paid, "/debtor/name"));
    add_account(details, "RltdPties/DbtrAcct", text_at(paid, "/debtor/account"), text_at(paid, "/debit"));
    put(details, "RltdPties/Cdtr/Pty/Nm", text_at(paid, "/creditor/name"));
    add_account(details, "RltdPties/CdtrAcct", text_at(paid, "/creditor/account"), text_at(paid, "/credit"));
    put(details, "RltdAgts/DbtrAgt/FinInstnId/Othr/Id", text_at(paid, "/debit_member"));
    if (const std::string routing = text_at(paid, "/creditor/routing"); !routing.empty()) {
      put(details, "RltdAgts/CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd", "USABA");
      put(details, "RltdAgts/CdtrAgt/FinInstnId/ClrSysMmbId/MmbId", routing);
    }
    put(details, "RltdAgts/CdtrAgt/FinInstnId/Othr/Id", text_at(paid, "/credit_member"));
    put(details, "RmtInf/Ustrd", text_at(line, "/remittance"));
    // NACHA's codes are in none of ISO 20022's lists.
    const std::string code = text_at(line, "/code");
    put(details, code.starts_with("R0") ? "RtrInf/Rsn/Prtry" : "RtrInf/Rsn/Cd", code);
    put(details, "AddtlTxInf", note_on(line));
  }

  // The customer's if that is known, and otherwise the ledger's, marked as such.
  static void add_account(Node details, std::string_view path, const std::string& customers,
                          const std::string& ledgers) {
    if (ledgers.empty()) return;
    const Node account = add(add(details, path), "Id/Othr");
    put(account, "Id", customers.empty() ? ledgers : customers);
    if (customers.empty()) put(account, "SchmeNm/Prtry", "LEDGER");
  }

  const Currency& currency_;
  pugi::xml_document root_;
  std::string text_;
  std::string too_long_;
};

}  // namespace

OrProblem<std::string> camt_053_part(const JsonValue& page, const Currency& currency, bool is_first,
                                     bool is_last, Time now) {
  CamtWriter writer(currency);
  if (is_first) writer.begin(page, now);
  for (const JsonValue& line : page.at("entries").as_array()) writer.add_line(line);
  if (is_last) writer.end(page);
  return std::move(writer).text();
}

}  // namespace keelhold
