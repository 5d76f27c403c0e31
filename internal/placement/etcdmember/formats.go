package etcdmember

import (
	"context"
	"slices"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// formatsCell holds a supportedFormat by member name.
const formatsCell = record.Cell[map[string]supportedFormat]("member-formats")

// supportedFormat is the newest cluster format that one process of a member reads.
type supportedFormat struct {
	Incarnation uint64 `json:"incarnation"`
	Format      uint64 `json:"format"`
}

// publishSupportedFormat precedes register, so the member list never names an incarnation without it.
func (m *Member) publishSupportedFormat(ctx context.Context) error {
	_, err := formatsCell.Update(ctx, m.config.DB, func(formats *map[string]supportedFormat) error {
		if *formats == nil {
			*formats = map[string]supportedFormat{}
		}
		(*formats)[m.config.Name] = supportedFormat{Incarnation: m.incarnation, Format: m.config.SupportedFormat}
		return nil
	})
	return err
}

// ListMembersBelowFormat returns the names of the members whose last process does not support format.
func ListMembersBelowFormat(ctx context.Context, transaction *kv.Transaction, format uint64) ([]string, error) {
	members, err := memberListCell.Get(ctx, transaction)
	if err != nil {
		return nil, err
	}
	formats, err := formatsCell.Get(ctx, transaction)
	return slices.DeleteFunc(members.listNames(), func(name string) bool {
		incarnation := members.Entries[name].Incarnation
		return incarnation == 0 || formats[name].Incarnation == incarnation && formats[name].Format >= format
	}), err
}
