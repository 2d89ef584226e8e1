#pragma once

namespace keelhold {

// A vault's program is also its checker's: `keelhold-vault --checker GENESIS STORE CHECKPOINT_SECONDS`. With
// those arguments this serves the inherited lanes, and exits once one of them closes. With any others it
// returns.
void run_checker_if_asked(int argc, char** argv);

}  // namespace keelhold
