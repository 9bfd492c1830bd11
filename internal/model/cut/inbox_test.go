package cut

import (
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func addMessage(t *testing.T, inbox *Inbox, message []byte) bool {
	header, err := DecodeHeader(message)
	assertEqual(t, "header error", err, nil)
	return inbox.Add(header, message)
}

func TestInboxKeepsLastCellListAndNewestMessagesOfEachStream(t *testing.T) {
	var inbox Inbox
	var table ReportTable
	var sent [][]byte
	other := EncodeMessage(Stream{Origin: 2}, []Report{{Cell: 9, Position: 1}})
	addMessage(t, &inbox, other)
	for round := range uint64(20) {
		table.Merge([]Report{{Cell: 2, Position: int64(round + 1)}})
		firstRound := round
		if round == 7 {
			firstRound = 0
		}
		sent = append(sent, table.FinishRoundAsMessage(nil, Stream{Origin: 1}, firstRound))
		assertEqual(t, "a new message is added", addMessage(t, &inbox, sent[round]), true)
	}
	assertEqual(t, "messages", inbox.TakeMessages(nil), [][]byte{other, sent[7], sent[17], sent[18], sent[19]})

	IncrementRelayCount(sent[19])
	assertEqual(t, "a relayed copy is added", addMessage(t, &inbox, sent[19]), false)
	assertEqual(t, "a reordered message is added", addMessage(t, &inbox, sent[3]), true)
	assertEqual(t, "messages", inbox.TakeMessages(nil), [][]byte{sent[3]})
	assertEqual(t, "message count", len(inbox.TakeMessages(nil)), 0)
}

func TestInboxKeepsOnlyNewestLargeMessageAndCellList(t *testing.T) {
	var inbox Inbox
	var table ReportTable
	var sent [][]byte
	for round := range uint64(5) {
		reports := make([]Report, largeMessageBytes)
		for index := range reports {
			reports[index] = Report{Cell: directory.GroupID(index), Position: int64(round)<<20 + int64(index+1)}
		}
		table.Merge(reports)
		sent = append(sent, table.FinishRoundAsMessage(nil, Stream{}, round))
		addMessage(t, &inbox, sent[round])
	}
	assertEqual(t, "messages", inbox.TakeMessages(nil), [][]byte{sent[0], sent[4]})
}

func TestMergeIntoEqualsDecodeAndMerge(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	var senders [3]ReportTable
	var actual, expected [2]ReportTable
	var decoder, reference MessageDecoder
	for round := range 3000 {
		origin, target := random.IntN(len(senders)), random.IntN(len(actual))
		sender := &senders[origin]
		for range 1 + random.IntN(8) {
			sender.Merge([]Report{{Cell: directory.GroupID(random.IntN(2 + round/30)), Generation: uint32(random.IntN(1 + round/700)), Position: 1 + int64(round) + random.Int64N(9)}})
		}
		message := sender.FinishRoundAsMessage(nil, Stream{Origin: directory.NodeID(origin)}, max(sender.GetRound(), 1)-random.Uint64N(2))
		_, reports, expectedErr := reference.Decode(message)
		isChanged, err := decoder.MergeInto(&actual[target], message)
		assertEqual(t, "change and error", []any{isChanged, err}, []any{expected[target].Merge(reports), expectedErr})
		firstRound := actual[target].GetRound() * random.Uint64N(2)
		assertEqual(t, "rows", actual[target].FinishRound(nil, firstRound), expected[target].FinishRound(nil, firstRound))
	}
}
