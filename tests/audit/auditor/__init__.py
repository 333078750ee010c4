"""Records what clients observe under faults, and checks the record against the guarantees."""
