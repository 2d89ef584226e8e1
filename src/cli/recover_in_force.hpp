#pragma once

// The part of `recover`'s report that says what the recovered ledger has in force.

#include "cli/command.hpp"
#include "disaster/in_force.hpp"

namespace keelhold::cli {

// Stops and limits, and then the step that opens the ledger.
void report_protections(const Protections& protections, Output& output);

}  // namespace keelhold::cli
