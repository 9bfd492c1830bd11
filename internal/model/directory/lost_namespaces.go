package directory

import (
	"fmt"
	"maps"
	"slices"
)

// LostNamespaces is the part of LostChanges about namespaces. Without it, a lost creation would hide rows, a lost
// deletion would show an empty store, and a lost default would select another store. It needs FeatureLevelNamespaces.
type LostNamespaces struct {
	// Version is that of the superseded directory.
	Version uint64 `json:"version,omitempty"`
	// Records are absent from the recovered directory, or have an earlier state there.
	Records []Namespace `json:"records,omitempty"`
	// Defaults is indexed by the name of the principal.
	Defaults map[string]NamespaceSelection `json:"defaults,omitempty"`
}

func (d *Directory) findLostNamespaces(superseded *Directory) *LostNamespaces {
	lost := &LostNamespaces{Version: superseded.Version, Defaults: map[string]NamespaceSelection{}}
	states := make(map[uint64]NamespaceState, len(d.Namespaces))
	for _, namespace := range d.Namespaces {
		states[namespace.ID] = namespace.State
		if namespace.State != NamespaceDeleting && superseded.HasRemovedNamespace(namespace.ID) {
			namespace.State = NamespaceDeleting
			lost.Records = append(lost.Records, namespace)
		}
	}
	for _, namespace := range superseded.Namespaces {
		state, exists := states[namespace.ID]
		if state < namespace.State && (exists || !d.mayHaveRemoved(namespace.ID, superseded.Version)) {
			lost.Records = append(lost.Records, namespace)
		}
	}
	for _, principal := range superseded.Access.Principals {
		lost.Defaults[principal.Name] = principal.DefaultNamespace
	}
	for _, principal := range d.Access.Principals {
		if lost.Defaults[principal.Name].Version <= principal.DefaultNamespace.Version {
			delete(lost.Defaults, principal.Name)
		}
	}
	maps.DeleteFunc(lost.Defaults, func(_ string, selection NamespaceSelection) bool { return selection.Version == 0 })
	if len(lost.Records)+len(lost.Defaults) == 0 {
		return nil
	}
	return lost
}

// mayHaveRemoved reports whether d may lack the namespace with id, which existed at version, because it was deleted.
func (d *Directory) mayHaveRemoved(id, version uint64) bool {
	mayHaveDropped := len(d.NamespaceRemovals) == maxNamespaceRemovalCount && d.NamespaceRemovals[0].Version > version
	return mayHaveDropped || d.HasRemovedNamespace(id)
}

// mergeLostNamespaces gives a lost namespace whose name has been taken since the name "lost-" and its ID. If the holder of
// the name is being deleted, that gets such a name instead.
func (d *Directory) mergeLostNamespaces(lost *LostNamespaces) (isChanged bool) {
	if lost == nil {
		return false
	}
	for _, namespace := range lost.Records {
		switch known := d.FindNamespaceByID(namespace.ID); {
		case known != nil && known.State >= namespace.State:
			continue
		case known != nil:
			namespace.Name = known.Name
		case d.mayHaveRemoved(namespace.ID, lost.Version):
			continue
		case d.FindNamespace(namespace.Name) != nil:
			holder := *d.FindNamespace(namespace.Name)
			if d.FeatureLevel >= FeatureLevelCorrectedApply && holder.State == NamespaceDeleting && namespace.State != NamespaceDeleting {
				holder.Name = formatLostName(holder.ID)
				d.SetNamespace(holder)
			} else {
				namespace.Name = formatLostName(namespace.ID)
			}
		}
		d.SetNamespace(namespace)
		isChanged = true
	}
	d.Access.Principals = slices.Clone(d.Access.Principals)
	if d.FeatureLevel >= FeatureLevelCorrectedApply {
		d.Access.addLostPrincipals(lost.Defaults)
	}
	for index := range d.Access.Principals {
		principal := &d.Access.Principals[index]
		if selection := lost.Defaults[principal.Name]; selection.Version > principal.DefaultNamespace.Version {
			principal.DefaultNamespace = selection
			d.Access.Version++
			isChanged = true
		}
	}
	return isChanged
}

func formatLostName(id uint64) string { return fmt.Sprintf("lost-%016x", id) }

// addLostPrincipals adds each absent principal of defaults without grants. Once its grants are repeated, its calls must not
// reach another store.
func (a *Access) addLostPrincipals(defaults map[string]NamespaceSelection) {
	absent := maps.Clone(defaults)
	for _, principal := range a.Principals {
		delete(absent, principal.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(absent)) {
		a.Principals = append(a.Principals, Principal{Name: name, Epoch: a.Epoch, IsScopedByName: true})
	}
}
