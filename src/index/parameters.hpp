#pragma once

// Reads the questions of this folder from a URL's query, or from a command's options of the same names.

#include "index/account_list.hpp"
#include "index/search.hpp"
#include "index/statement_files.hpp"
#include "index/statements.hpp"

namespace keelhold {

// "2027-01-04", "2027-01-04T18:30:00Z", or that with a fraction of a second or an offset such as -05:00.
std::optional<Time> parse_instant(std::string_view text);

// A problem names the first parameter that is wrong.
class Parameters {
 public:
  using Values = std::map<std::string, std::string, std::less<>>;

  // The query has passed check_understood(). A plus sign in it is a space, as forms and most libraries write
  // one.
  static Parameters of_query(std::string query);
  // By the names that a query has. An empty value is an absent one.
  static Parameters of_options(Values values);

  OrProblem<Search> search();
  OrProblem<AccountsQuestion> accounts();
  OrProblem<Time> time_of_balance();
  OrProblem<StatementQuestion> statement(AccountId account);
  // Nothing if the statement is wanted as JSON.
  OrProblem<std::optional<StatementForm>> statement_form();

 private:
  Parameters(Values values, bool are_options) : values_(std::move(values)), are_options_(are_options) {}

  // `parse` gives an optional. `advice` completes "Give `name` as".
  template <class Parse>
  auto read(std::string_view name, const Parse& parse, std::string_view advice);
  std::optional<std::string> text(std::string_view name, bool (*is_valid)(std::string_view),
                                  std::string_view advice);
  std::optional<u64> number(std::string_view name, u64 min, u64 max, std::string_view advice);
  std::optional<AccountId> account(std::string_view name);
  std::optional<Time> time(std::string_view name);
  std::optional<std::string> cursor();
  std::size_t limit();
  Period period();
  std::string named(std::string_view name) const;
  void refuse(std::string detail);
  template <class Question>
  OrProblem<Question> checked(Question question) const;

  Values values_;
  bool are_options_;
  std::optional<Problem> problem_;
};

}  // namespace keelhold
