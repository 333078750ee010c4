#include "master/encoding/parity_maintenance.h"

#include <memory>

#include "master/encoding/chunk_rebuilder.h"
#include "master/encoding/cold_encoder.h"
#include "master/encoding/copy_reducer.h"
#include "master/encoding/copy_restorer.h"
#include "master/encoding/retired_stripe_spreader.h"
#include "master/encoding/stripe_encoder.h"
#include "master/encoding/stripe_reclaimer.h"
#include "master/encoding/stripe_takeover.h"

namespace rackfs {
namespace {

constexpr Duration kTermPollInterval = 1s;

Task<> RunTerm(std::shared_ptr<LeaderTerm> term, const MetadataState& state,
               const MasterSettings& settings) {
  LeaderContext& context = term->GetContext();
  ChunkRebuilder rebuilder(*term);
  EncodingThrottle throttle(*term);
  StripeEncoder encoder(*term, settings, throttle);
  ColdEncoder cold_encoder(*term, state, settings, throttle);
  CopyReducer reducer(*term, settings);
  CopyRestorer restorer(*term);
  TaskGroup tasks(context.runtime);
  tasks.Spawn(rebuilder.RebuildContinuously());
  co_await TakeOverPendingStripes(*term, settings, throttle, tasks);
  tasks.Spawn(ReclaimStripes(*term, throttle.GetOwnedStripeIds(), settings));
  tasks.Spawn(cold_encoder.RunPasses());
  tasks.Spawn(reducer.ReduceContinuously());
  tasks.Spawn(restorer.RestoreContinuously());
  tasks.Spawn(SpreadRetiredStripes(*term, settings));
  co_await encoder.RunPasses();
  co_await tasks.Join();
}

}  // namespace

Task<> MaintainParity(Runtime& runtime, ClusterController& controller, const MetadataState& state,
                      const MasterSettings& settings) {
  while (true) {
    co_await runtime.Sleep(kTermPollInterval);
    if (auto term = controller.GetTerm(); term.ok())
      co_await RunTerm(*std::move(term), state, settings);
  }
}

}  // namespace rackfs
