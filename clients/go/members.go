package quorumline

import (
	"errors"
	"slices"

	"quorumline.example/quorumline/internal/pb"
)

var errReplaced = errors.New("its member has been replaced")

// roster follows changes of the members: the address of one that was removed gives way to that of one that has been
// added. A member that the caller left out is never used, and an address that was no member's is never given up.
type roster struct {
	version     uint64
	leftOut     []string // The members that we first heard of, but for those that the caller gave.
	wereMembers []string // Those of our addresses that have been a member's.
}

// update changes ours, and returns the indexes at which it did.
func (r *roster) update(ours []string, members *pb.MemberAddresses) (changed []int) {
	if members.GetVersion() <= r.version {
		return nil
	}
	listed := members.Addresses
	if r.version == 0 {
		r.leftOut = slices.DeleteFunc(slices.Clone(listed), func(address string) bool { return slices.Contains(ours, address) })
	}
	added := slices.DeleteFunc(slices.Clone(listed), func(address string) bool {
		return slices.Contains(r.leftOut, address) || slices.Contains(ours, address) || !isHostAndPort(address)
	})
	for i, address := range ours {
		if len(added) > 0 && slices.Contains(r.wereMembers, address) && !slices.Contains(listed, address) {
			ours[i], added, changed = added[len(added)-1], added[:len(added)-1], append(changed, i)
		}
	}
	r.version, r.wereMembers = members.Version, slices.DeleteFunc(slices.Clone(ours), func(address string) bool {
		return !slices.Contains(r.wereMembers, address) && !slices.Contains(listed, address)
	})
	return changed
}

// noteMembers runs under the lock.
func (d *driver) noteMembers(members *pb.MemberAddresses) {
	for _, replica := range d.roster.update(d.addresses, members) {
		if c := d.view.connections[replica]; c != nil {
			c.hangUp(errReplaced)
		}
	}
}

func (d *driver) address(replica int) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.addresses[replica]
}
