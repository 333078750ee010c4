#include "rpc/rpc_client.h"

#include "paxos/replicated_log.h"
#include "rpc/rpc_server.h"
