#pragma once

#include "cli/gateway_options.hpp"

namespace keelhold::cli {

struct PayFileOptions : GatewayOptions {
  std::filesystem::path file;
  std::string format = "csv";
  std::string name;
  bool is_dry_run = false;
  std::optional<u64> expected_count;
  std::optional<u64> expected_sum;
  std::optional<AccountId> debit;
  std::vector<std::string> columns;
  std::vector<std::string> unchecked_columns;
  std::string currency;
  std::string amount_format;
  std::string encoding;
  std::optional<BookId> book;
  std::filesystem::path report;
  std::filesystem::path rest;
  std::filesystem::path returns;
  std::vector<std::filesystem::path> earlier;
};

}  // namespace keelhold::cli
