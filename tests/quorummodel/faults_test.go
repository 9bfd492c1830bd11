package quorummodel

// fault is a set of deliberate faults. Each one drops a condition of the rules.
type fault uint64

const (
	faultNoStartIndex            fault = 1 << iota // c1
	faultLateSample                                // c2
	faultSampleOfOldTerm                           // c3
	faultSampleBelowFloor                          // c4
	faultSampleDespiteChange                       // c5
	faultJointSample                               // c6
	faultLearnerSample                             // c6
	faultUnadmittedSample                          // c6
	faultMinority                                  // c7
	faultCountsLearners                            // c7
	faultJointReader                               // c7
	faultAnySampleTerm                             // c8
	faultAnySampleGeneration                       // c9
	faultCommitAsReadIndex                         // c10
	faultSyncedAsReadIndex                         // c10
	faultSkipsOldTerms                             // c11
	faultSkipsAfterTerm                            // c11
	faultAnyFilterBase                             // c12
	faultFilterOmitsOldTerms                       // c12
	faultUnsyncedNotice                            // c13
	faultNoticeBeyondChange                        // c14
	faultNoGrant                                   // c15
	faultAnyGrantGeneration                        // c15
	faultNoticeOfOldTerm                           // c16
	faultUnsyncedRecipient                         // c17
	faultCommitsOldTerm                            // c18
	faultRelayIntoLaterTerm                        // c19
	faultRelayIntoAnyRole                          // c19
	faultNoticeOutlivesAdmission                   // a stored notice survives the reply to an admission query
	faultGrantBeforeCommit                         // the leader grants before it has committed in its term
	faultAnyVoterCount                             // notices with four or five voters
	faultRelayOfOldTerm                            // a relay of a log that ends in an earlier term
	faultRelayWithoutCommit                        // a relay without the commit index
	faultNoBarrier                                 // joint consensus ends without a barrier
	faultSingleAdmissionRound                      // the floors come from the first reply of each voter
	faultAdmissionByKnownVoters                    // the admission omits joining voters, and a joining voter omits outgoing ones
)

func (m *model) hasFault(f fault) bool { return m.faults&f != 0 }
