#pragma once

#include <string>

#include "runtime/simulated/simulated_disk.h"

namespace rackfs {

// Damages one random file in a subdirectory of `disk` in one of these ways: a flipped bit, a zeroed
// sector, 64 KiB of random bytes, a misdirected write, truncation or deletion. Returns a
// description, which is empty if the disk has no such file.
std::string DamageRandomFile(SimulatedDisk& disk, SeededRandom& random);

// Swaps the synced contents of two disks, which no live process may have open.
void ExchangeDisks(SimulatedDisk& first, SimulatedDisk& second);

}  // namespace rackfs
