// batches.cpp with six seats, of which one is a spare.
#define SPARES 1
#include "batches.cpp"  // NOLINT(bugprone-suspicious-include)
