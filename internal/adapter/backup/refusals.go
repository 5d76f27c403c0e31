package backup

import (
	"context"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	logbackup "github.com/pingcap/kvproto/pkg/logbackuppb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errDiskBackup = status.Error(codes.Unimplemented, "kvbridge does not serve volume snapshots or file-copy backups: adapters have no data on disk")
	errLogBackup  = status.Error(codes.Unimplemented, "kvbridge does not serve log backup or point-in-time restore")
)

// refusals answers the calls of the other kinds of backup.
type refusals struct{}

func registerLogBackup(server *grpc.Server) {
	logbackup.RegisterLogBackupServer(server, refusals{})
}

func (refusals) CheckPendingAdminOp(*brpb.CheckAdminRequest, brpb.Backup_CheckPendingAdminOpServer) error {
	return errDiskBackup
}

func (refusals) PrepareSnapshotBackup(brpb.Backup_PrepareSnapshotBackupServer) error {
	return errDiskBackup
}

func (refusals) Prepare(context.Context, *brpb.PrepareRequest) (*brpb.PrepareResponse, error) {
	return nil, errDiskBackup
}

func (refusals) Cleanup(context.Context, *brpb.CleanupRequest) (*brpb.CleanupResponse, error) {
	return nil, errDiskBackup
}

func (refusals) GetLastFlushTSOfRegion(context.Context, *logbackup.GetLastFlushTSOfRegionRequest) (*logbackup.GetLastFlushTSOfRegionResponse, error) {
	return nil, errLogBackup
}

func (refusals) SubscribeFlushEvent(*logbackup.SubscribeFlushEventRequest, logbackup.LogBackup_SubscribeFlushEventServer) error {
	return errLogBackup
}

func (refusals) FlushNow(context.Context, *logbackup.FlushNowRequest) (*logbackup.FlushNowResponse, error) {
	return nil, errLogBackup
}
