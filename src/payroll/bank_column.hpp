#pragma once

// A list of direct deposits names each payee's bank, and its account there. The ledger's account with the
// same number is somebody else's.

#include <string_view>

namespace keelhold {

// Such as "Routing number", "Sort code" or "IBAN".
bool is_heading_of_banks(std::string_view heading);

// A routing number or an IBAN, with the right check digits, as people and spreadsheets write it.
bool names_a_bank(std::string_view cell);

}  // namespace keelhold
