#pragma once

#include "ledger/test_ledger.hpp"

namespace keelhold {

// The lines that clients/ledger-cases.jsonl should have for a case that has run on this ledger.
std::vector<std::string> case_lines(std::string_view name, const fakes::TestLedger& test);

std::vector<std::string> stored_case_lines(std::string_view name);
void append_case_lines(const std::vector<std::string>& lines);

}  // namespace keelhold
