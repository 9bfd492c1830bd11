package table

import "github.com/muralto/cutline/internal/platform/cpucache"

// pendingSearch follows the path of an insertion or a deletion through an ordered index.
type pendingSearch struct {
	index *orderedIndex
	key   []byte
	// node is at height.
	node   nodeID
	height int
	// An insertion compares key with those of candidates. A deletion finds its ID in the leaf alone.
	isInsertion bool
	candidates  []recordID
}

func (p *Prefetcher) addSearch(index *orderedIndex, key []byte, isInsertion bool) {
	if index.records.getLastID() > 0 {
		cpucache.AddValue(&p.memory, index)
		cpucache.AddSlice(&p.memory, index.records.unusedIDs, maxPrefetchBytes)
		p.searches = append(p.searches, pendingSearch{index: index, key: key, isInsertion: isInsertion})
	}
}

// loadSearches advances all searches in lockstep, and drops them.
func (p *Prefetcher) loadSearches() {
	maxHeight := 0
	for index := range p.searches {
		search := &p.searches[index]
		search.node = search.index.root
		search.height = search.index.height
		maxHeight = max(maxHeight, search.height)
		cpucache.AddSlice(&p.memory, search.index.highestKey, cpucache.LineBytes)
	}
	for range maxHeight {
		p.runStep((*pendingSearch).addInnerNode)
		p.runStep((*pendingSearch).addSeparators)
		p.runStep((*pendingSearch).selectChild)
	}
	p.runStep((*pendingSearch).addLeaf)
	p.runStep((*pendingSearch).addStrideLocations)
	p.runStep((*pendingSearch).addStrideKeys)
	p.runStep((*pendingSearch).addCandidateLocations)
	p.runStep((*pendingSearch).addCandidateKeys)
	clear(p.searches)
	p.searches = p.searches[:0]
}

func (p *Prefetcher) runStep(step func(*pendingSearch, *cpucache.Batch)) {
	for index := range p.searches {
		step(&p.searches[index], &p.memory)
	}
	p.memory.PrefetchRanges()
}

func (s *pendingSearch) addInnerNode(batch *cpucache.Batch) {
	if s.height > 0 {
		cpucache.AddValue(batch, s.index.innerNodes[s.node])
	}
}

func (s *pendingSearch) addSeparators(batch *cpucache.Batch) {
	if s.height > 0 {
		node := s.index.innerNodes[s.node]
		cpucache.AddSlice(batch, node.children, maxNodePrefetchBytes)
		cpucache.AddSlice(batch, node.separators, maxNodePrefetchBytes)
	}
}

func (s *pendingSearch) selectChild(*cpucache.Batch) {
	if s.height > 0 {
		node := s.index.innerNodes[s.node]
		s.node = node.children[node.findChildIndex(s.key)].node
		s.height--
	}
}

func (s *pendingSearch) addLeaf(batch *cpucache.Batch) {
	cpucache.AddValue(batch, s.index.getLeaf(s.node))
}

func (s *pendingSearch) addStrideLocations(batch *cpucache.Batch) {
	if s.isInsertion && !s.index.isHighestKey(s.key) {
		s.candidates = s.index.getLeaf(s.node).getIDs()
		s.index.records.addLocations(batch, s.candidates, searchStride)
	}
}

func (s *pendingSearch) addStrideKeys(batch *cpucache.Batch) {
	s.index.records.addSlots(batch, s.candidates, searchStride, keyOffset+uintptr(len(s.key)))
}

func (s *pendingSearch) addCandidateLocations(batch *cpucache.Batch) {
	s.candidates = selectStride(s.candidates, s.index.countLowerKeys(s.candidates, searchStride, s.key))
	s.index.records.addLocations(batch, s.candidates, 1)
}

func (s *pendingSearch) addCandidateKeys(batch *cpucache.Batch) {
	s.index.records.addSlots(batch, s.candidates, 1, keyOffset+uintptr(len(s.key)))
}
