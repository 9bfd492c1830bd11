package multiraft

import "fmt"

// getQueryID combines the arguments start=defaultStartID and round=1, as admission.getQueryID does.
func (a arguments) getQueryID(defaultStartID uint64) uint64 {
	startID := a.getNumber("start", defaultStartID)
	if round := a.getNumber("round", 1); round > 1 {
		return (startID + round - 1) | laterRoundFlag
	}
	return startID
}

// formatQueryID adds the round to the ID of a later query. The start ID of a script is 1.
func formatQueryID(queryID uint64) string {
	if queryID&laterRoundFlag == 0 {
		return fmt.Sprint(queryID)
	}
	return fmt.Sprintf("1 round:%d", queryID&^laterRoundFlag)
}

// formatAdmissionReply includes the membership of a reply in a later round.
func formatAdmissionReply(reply admissionReply) string {
	text := fmt.Sprintf("admissionReply term=%d entry=%d/%d start=%s",
		reply.term, reply.lastEntry.term, reply.lastEntry.index, formatQueryID(reply.startID))
	if reply.startID&laterRoundFlag != 0 {
		text += fmt.Sprintf(" generation=%d", reply.membership.Generation)
	}
	return text
}
