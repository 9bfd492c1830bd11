// Package location detects names of regions and zones that differ only by case or white space.
//
// Placement compares those names exactly. The zones "a", "A" and "a " would count as three failure domains, and all
// voters of a cell could be in one real zone.
package location

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// FoldName returns the same text for all names that differ only by case, white space, invisible characters or Unicode form.
func FoldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.White_Space, unicode.Cf) {
			return -1
		}
		return character
	}, norm.NFKC.String(cases.Fold().String(norm.NFKC.String(name))))
}

// Set holds regions, and the zones of each. The zero value is empty.
type Set struct {
	regions nameSet
	zones   map[string]*nameSet
}

// AddRegion adds region. It returns an error if region is a new spelling of a region of s.
func (s *Set) AddRegion(region string) error {
	if other, isConflict := s.regions.addName(region); isConflict {
		return fmt.Errorf("the regions %q and %q differ only by case or white space", other, region)
	}
	return nil
}

// AddZone adds region and its zone. It returns an error if either is a new spelling of one in s.
func (s *Set) AddZone(region, zone string) error {
	if s.zones == nil {
		s.zones = map[string]*nameSet{}
	}
	if s.zones[region] == nil {
		s.zones[region] = new(nameSet)
	}
	if other, isConflict := s.zones[region].addName(zone); isConflict {
		return fmt.Errorf("the zones %q and %q of region %q differ only by case or white space", other, zone, region)
	}
	return s.AddRegion(region)
}

type nameSet struct {
	names map[string]bool
	// firstSpellings holds the first name for each result of FoldName.
	firstSpellings map[string]string
}

// addName returns the earlier spelling of name, if name itself is new.
func (s *nameSet) addName(name string) (other string, isConflict bool) {
	if s.names[name] {
		return "", false
	}
	if s.names == nil {
		s.names, s.firstSpellings = map[string]bool{}, map[string]string{}
	}
	s.names[name] = true
	folded := FoldName(name)
	if other, isConflict = s.firstSpellings[folded]; !isConflict {
		s.firstSpellings[folded] = name
	}
	return other, isConflict
}
