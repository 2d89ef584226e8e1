#include "nacha/records.hpp"

#include "client/text_forms.hpp"

namespace keelhold::nacha {

std::string_view Field::text(Record record) const {
  std::string_view value = in(record);
  value.remove_prefix(std::min(value.find_first_not_of(' '), value.size()));
  return value.substr(0, value.find_last_not_of(' ') + 1);
}

std::optional<u64> Field::number(Record record) const {
  return parse_whole_number(in(record));
}

std::optional<Time> Field::date(Record record) const {
  const std::string_view digits = in(record);
  return parse_time(fmt::format("20{}-{}-{}", digits.substr(0, 2), digits.substr(2, 2), digits.substr(4, 2)));
}

u64 Field::limit() const {
  u64 power = 1;
  for (std::size_t digit = 0; digit < width; ++digit) power *= 10;
  return power;
}

void Field::put(std::string& record, std::string_view value) const {
  for (std::size_t index = 0; index < width; ++index)
    record[column - 1 + index] = index < value.size() ? value[index] : ' ';
}

void Field::put(std::string& record, u64 value) const {
  for (std::size_t index = width; index-- > 0; value /= 10)
    record[column - 1 + index] = static_cast<char>('0' + value % 10);
}

void Field::put(std::string& record, Time day) const {
  std::string digits = format_time(day).substr(2);
  std::erase(digits, '-');
  put(record, digits);
}

void Totals::add(std::string_view entry) {
  records += entry.size() / record_size;
  hash += detail::bank.number(entry).value_or(0);
  (is_credit(entry) ? credits : debits) += detail::amount.number(entry).value_or(0);
}

bool is_transaction_code(std::string_view code) {
  const char account = code.front();
  const char action = code.back();
  if (account == '5') return action >= '1' && action <= '6';
  return account >= '2' && account <= '4' && action >= '1' && action <= '9' && action != '5';
}

RoutingNumber routing_of(u64 bank) {
  auto routing = static_cast<RoutingNumber>(bank * 10);
  while (routing % 10 < 9 && !is_routing_number(routing)) ++routing;
  return routing;
}

}  // namespace keelhold::nacha
