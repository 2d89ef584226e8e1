#pragma once

#include "cluster/motion.hpp"

namespace keelhold {

// Has a program sign for an operator whose key is in an HSM. It reads the 64 bytes to sign, and writes the
// Ed25519 signature. Returns that operator's index, and adds nothing unless the signature is good.
Expected<u16> sign_with_program(Motion& motion, const std::string& program);

}  // namespace keelhold
