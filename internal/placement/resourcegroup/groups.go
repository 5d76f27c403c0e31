// Package resourcegroup stores TiDB's resource groups and grants their request
// units. Settings are in etcd under PD's keys, where the clients watch them.
package resourcegroup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

const (
	settingsPrefix   = "resource_group/settings/"
	defaultGroupName = "default"
	defaultPriority  = 8
	maxPriority      = 16
	maxNameBytes     = 32
)

// The texts of these errors are PD's; TiDB shows them to its users.
var (
	// ErrNotFound means that no group has the name.
	ErrNotFound      = errors.New("resource group not found")
	errInvalidGroup  = errors.New("[PD:resourcemanager:ErrInvalidGroup]invalid group settings, please check the group name, priority and the number of resources")
	errReservedGroup = errors.New("[PD:resourcemanager:ErrDeleteReservedGroup]cannot delete reserved group")
)

// newDefaultGroup returns the unlimited group that exists without being stored.
func newDefaultGroup() *rmpb.ResourceGroup {
	limits := &rmpb.TokenLimitSettings{FillRate: math.MaxInt32, BurstLimit: -1}
	return &rmpb.ResourceGroup{
		Name:       defaultGroupName,
		Mode:       rmpb.GroupMode_RUMode,
		Priority:   defaultPriority,
		RUSettings: &rmpb.GroupRequestUnitSettings{RU: &rmpb.TokenBucket{Settings: limits}},
	}
}

// decodeGroup decodes the value stored for name, which is empty if there is none.
func decodeGroup(name string, value []byte) (*rmpb.ResourceGroup, error) {
	switch {
	case len(value) > 0:
		group := &rmpb.ResourceGroup{}
		return group, group.Unmarshal(value)
	case name == defaultGroupName:
		return newDefaultGroup(), nil
	}
	return nil, ErrNotFound
}

// Get returns the group with the given name.
func Get(ctx context.Context, etcd *clientv3.Client, name string) (*rmpb.ResourceGroup, error) {
	response, err := etcd.Get(ctx, settingsPrefix+name)
	if err != nil {
		return nil, err
	}
	if len(response.Kvs) == 0 {
		return decodeGroup(name, nil)
	}
	return decodeGroup(name, response.Kvs[0].Value)
}

// GetMany returns the groups with the given names, in one etcd read. An unknown name has no entry.
func GetMany(ctx context.Context, etcd clientv3.KV, names []string) (map[string]*rmpb.ResourceGroup, error) {
	groups := make(map[string]*rmpb.ResourceGroup, len(names))
	if len(names) == 0 {
		return groups, nil
	}
	response, err := etcd.Get(ctx, settingsPrefix+slices.Min(names), clientv3.WithRange(settingsPrefix+slices.Max(names)+"\x00"))
	if err != nil {
		return nil, err
	}
	valuesByKey := make(map[string][]byte, len(response.Kvs))
	for _, pair := range response.Kvs {
		valuesByKey[string(pair.Key)] = pair.Value
	}
	for _, name := range names {
		if group, err := decodeGroup(name, valuesByKey[settingsPrefix+name]); err == nil {
			groups[name] = group
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return groups, nil
}

// List returns all groups in name order.
func List(ctx context.Context, etcd *clientv3.Client) ([]*rmpb.ResourceGroup, error) {
	response, err := etcd.Get(ctx, settingsPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	groups := make([]*rmpb.ResourceGroup, len(response.Kvs))
	for index, pair := range response.Kvs {
		if groups[index], err = decodeGroup("", pair.Value); err != nil {
			return nil, err
		}
	}
	index, hasDefault := slices.BinarySearchFunc(groups, defaultGroupName,
		func(group *rmpb.ResourceGroup, name string) int { return strings.Compare(group.Name, name) })
	if !hasDefault {
		groups = slices.Insert(groups, index, newDefaultGroup())
	}
	return groups, nil
}

// Add stores group, replacing any group of the same name.
func Add(ctx context.Context, etcd *clientv3.Client, group *rmpb.ResourceGroup) error {
	nameBytes := len(group.GetName())
	if nameBytes == 0 || nameBytes > maxNameBytes || group.Priority > maxPriority || group.Mode != rmpb.GroupMode_RUMode {
		return errInvalidGroup
	}
	stored := *group
	stored.RUStats = nil
	if stored.GetRUSettings().GetRU() == nil {
		stored.RUSettings = &rmpb.GroupRequestUnitSettings{RU: &rmpb.TokenBucket{}}
	}
	value, err := stored.Marshal()
	if err == nil {
		_, err = etcd.Put(ctx, settingsPrefix+group.Name, string(value))
	}
	return err
}

// Modify changes the settings of an existing group.
func Modify(ctx context.Context, etcd *clientv3.Client, changes *rmpb.ResourceGroup) error {
	if changes.GetName() == "" {
		return errInvalidGroup
	}
	key := settingsPrefix + changes.Name
	_, err := concurrency.NewSTM(etcd, func(tx concurrency.STM) error {
		group, err := decodeGroup(changes.Name, []byte(tx.Get(key)))
		if errors.Is(err, ErrNotFound) {
			return fmt.Errorf("[PD:resourcemanager:ErrGroupNotExists]the %s resource group does not exist", changes.Name)
		}
		if err != nil {
			return err
		}
		if err := applyChanges(group, changes); err != nil {
			return err
		}
		value, err := group.Marshal()
		tx.Put(key, string(value))
		return err
	}, concurrency.WithAbortContext(ctx))
	return err
}

func applyChanges(group, changes *rmpb.ResourceGroup) error {
	switch {
	case changes.Mode != group.Mode:
		return errors.New("only support reconfigure in same mode, maybe you should delete and create a new one")
	case changes.Priority > maxPriority:
		return errors.New("invalid resource group priority, the value should be in [0,16]")
	case changes.RUSettings == nil:
		return errors.New("invalid resource group settings, RU mode should set RU settings")
	}
	group.Priority = changes.Priority
	group.RunawaySettings = changes.RunawaySettings
	group.BackgroundSettings = changes.BackgroundSettings
	if changes.RUSettings.GetRU().GetSettings() != nil {
		group.RUSettings = changes.RUSettings
	}
	return nil
}

// Delete removes the group with the given name, if it exists.
func Delete(ctx context.Context, etcd *clientv3.Client, name string) error {
	if name == defaultGroupName {
		return errReservedGroup
	}
	_, err := etcd.Delete(ctx, settingsPrefix+name)
	return err
}
