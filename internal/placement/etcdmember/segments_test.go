package etcdmember

import _ "github.com/parvane/kvbridge/internal/placement/etcdmember/etcdtest" // Shrinks etcd's log segments.
