#pragma once

// How to ask again about an order that was signed and sent in one command, so that no file has it.

#include <CLI/CLI.hpp>

#include "cluster/motion.hpp"

namespace keelhold::cli {

// Completes "ask again by ...". It names the flags that `command` lacks for making this very order again.
std::string to_ask_again(const NumberedMotion& order, const CLI::App& command);

}  // namespace keelhold::cli
