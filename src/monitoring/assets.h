#pragma once

#include "http/exchange.h"

namespace rackfs::monitoring {

// Returns the content of each file in assets/, by "/NAME". The build embeds them.
const http::Fields& GetAssets();

}  // namespace rackfs::monitoring
