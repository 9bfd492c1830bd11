package cutlinev1

// UnreachableState describes a node with NodeStatus.LivenessUnknown, and a cell in CELL_STATE_UNKNOWN, to people.
const UnreachableState = "unreachable; may still be serving"
