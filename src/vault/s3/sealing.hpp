#pragma once

// A sealed bucket has a default COMPLIANCE lock, no lifecycle rule, and a policy that denies everybody
// whatever could remove or hide an object, or undo the seal. The lock alone is not enough: see
// journal/stores-on-s3.md.

#include "vault/s3/s3_client.hpp"

namespace keelhold {

// Creates the bucket if it is missing. It cannot be undone. A run that was cut short may be repeated.
Expected<> seal_bucket(S3Client& client, u32 retention_days);

struct SealProof {
  u32 retention_days = 0;
  std::vector<std::string> refused;  // such as "delete an object"
};

// Checks those settings. Then it tries to harm an object of its own, and to lift the seal, and fails unless
// the service refuses each attempt, and the object is then unchanged. An attempt that succeeds harms no
// object of the store.
Expected<SealProof> prove_sealed(S3Client& client);

}  // namespace keelhold
