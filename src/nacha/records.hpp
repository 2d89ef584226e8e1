#pragma once

// The layouts of NACHA's records. Each has 94 ASCII characters, of which the first is its type.

#include <optional>
#include <string>

#include "protocol/members.hpp"

namespace keelhold::nacha {

inline constexpr std::size_t record_size = 94;
inline constexpr std::size_t records_per_block = 10;
// Of a file that is read or written: a million entries with an addenda record each, and room to spare.
inline constexpr std::size_t max_records = 2'800'000;

using Record = std::string_view;

struct Field {
  std::string_view name;
  std::size_t column = 0;  // from 1
  std::size_t width = 0;

  std::string_view in(Record record) const { return record.substr(column - 1, width); }
  // Without spaces at either end.
  std::string_view text(Record record) const;
  // Nothing unless it is all digits.
  std::optional<u64> number(Record record) const;
  // YYMMDD, as its first moment in UTC.
  std::optional<Time> date(Record record) const;
  // The smallest number that does not fit.
  u64 limit() const;

  // These three keep what fits: a text's start, or a number's end. The text must be ASCII.
  void put(std::string& record, std::string_view value) const;
  void put(std::string& record, u64 value) const;
  void put(std::string& record, Time day) const;
};

namespace file_header {
inline constexpr Field priority{"priority code", 2, 2};
inline constexpr Field destination{"immediate destination", 4, 10};
inline constexpr Field origin{"immediate origin", 14, 10};
inline constexpr Field date{"file creation date", 24, 6};
inline constexpr Field time{"file creation time", 30, 4};
inline constexpr Field modifier{"file ID modifier", 34, 1};
inline constexpr Field format{"record size, blocking factor and format code", 35, 6};
inline constexpr Field destination_name{"immediate destination name", 41, 23};
inline constexpr Field origin_name{"immediate origin name", 64, 23};
inline constexpr Field reference{"reference code", 87, 8};
}  // namespace file_header

namespace batch_header {
inline constexpr Field service{"service class code", 2, 3};
inline constexpr Field company_name{"company name", 5, 16};
inline constexpr Field discretionary{"company discretionary data", 21, 20};
inline constexpr Field company{"company identification", 41, 10};
inline constexpr Field entry_class{"standard entry class code", 51, 3};
inline constexpr Field description{"company entry description", 54, 10};
inline constexpr Field descriptive_date{"company descriptive date", 64, 6};
inline constexpr Field effective{"effective entry date", 70, 6};
inline constexpr Field settlement{"settlement date", 76, 3};
inline constexpr Field status{"originator status code", 79, 1};
inline constexpr Field bank{"originating DFI identification", 80, 8};
inline constexpr Field number{"batch number", 88, 7};
}  // namespace batch_header

namespace detail {
inline constexpr Field code{"transaction code", 2, 2};
inline constexpr Field bank{"receiving DFI identification", 4, 8};
inline constexpr Field routing{"receiving DFI identification and check digit", 4, 9};
inline constexpr Field account{"DFI account number", 13, 17};
inline constexpr Field amount{"amount", 30, 10};
inline constexpr Field identification{"identification number", 40, 15};
inline constexpr Field name{"receiver's name", 55, 22};
inline constexpr Field discretionary{"discretionary data", 77, 2};
inline constexpr Field has_addenda{"addenda record indicator", 79, 1};
inline constexpr Field trace{"trace number", 80, 15};
inline constexpr Field trace_bank{"trace number", 80, 8};
inline constexpr Field trace_sequence{"trace number", 88, 7};
}  // namespace detail

namespace addenda {
inline constexpr Field type{"addenda type code", 2, 2};
// Type 05.
inline constexpr Field information{"payment related information", 4, 80};
inline constexpr Field sequence{"addenda sequence number", 84, 4};
inline constexpr Field entry{"entry detail sequence number", 88, 7};
// Type 99, a return.
inline constexpr Field reason{"return reason code", 4, 3};
inline constexpr Field original_trace{"original entry trace number", 7, 15};
inline constexpr Field original_bank{"original receiving DFI identification", 28, 8};
inline constexpr Field explanation{"addenda information", 36, 44};
inline constexpr Field trace{"trace number", 80, 15};
}  // namespace addenda

// What a control record says of the entries before it.
struct Totals {
  u64 records = 0;  // entries and addenda
  u64 hash = 0;
  u64 debits = 0;
  u64 credits = 0;

  // A valid entry, and then its addenda.
  void add(std::string_view entry);
};

struct ControlFields {
  Field records;
  Field hash;
  Field debits;
  Field credits;
};

namespace batch_control {
inline constexpr Field service = batch_header::service;
inline constexpr ControlFields totals{{"entry and addenda count", 5, 6},
                                      {"entry hash", 11, 10},
                                      {"total debit amount", 21, 12},
                                      {"total credit amount", 33, 12}};
inline constexpr Field company{"company identification", 45, 10};
inline constexpr Field bank = batch_header::bank;
inline constexpr Field number = batch_header::number;
}  // namespace batch_control

namespace file_control {
inline constexpr Field batches{"batch count", 2, 6};
inline constexpr Field blocks{"block count", 8, 6};
inline constexpr ControlFields totals{{"entry and addenda count", 14, 8},
                                      {"entry hash", 22, 10},
                                      {"total debit amount", 32, 12},
                                      {"total credit amount", 44, 12}};
}  // namespace file_control

// A transaction code's first digit is the kind of account. Its second says what the entry does.
bool is_transaction_code(std::string_view code);
inline bool is_credit(Record entry) {
  return detail::code.in(entry).back() < '5';
}

inline std::string blank_record(char type) {
  return type + std::string(record_size - 1, ' ');
}

inline u64 blocks_for(u64 records) {
  return (records + records_per_block - 1) / records_per_block;
}

// A routing number's first eight digits, and back.
inline u64 bank_of(RoutingNumber routing) {
  return routing / 10;
}
RoutingNumber routing_of(u64 bank);

}  // namespace keelhold::nacha
