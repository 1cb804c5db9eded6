//! The `Cluster` gRPC service: status, members, quotas and backups.

mod backup;
mod members;

use std::sync::Arc;

use quorumline_api::cluster_server::{Cluster, ClusterServer};
use quorumline_api::{
    BackupRequest, ChangeMembersRequest, MembersRequest, MembersResponse, QuotasRequest, QuotasResponse,
    StatusRequest, StatusResponse,
};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status};

use crate::engine::Handle;
use crate::limits::BACKUPS_MAX;
use crate::observe;
use crate::service::{Caller, Service};

pub fn routes(engine: Handle, service: Service) -> axum::Router {
    let admin = Admin { engine, service, backups: Arc::new(Semaphore::new(BACKUPS_MAX)) };
    axum::Router::new().route_service("/quorumline.v1.Cluster/{method}", ClusterServer::new(admin))
}

struct Admin {
    engine: Handle,
    service: Service,
    backups: Arc<Semaphore>,
}

#[tonic::async_trait]
impl Cluster for Admin {
    type BackupStream = backup::Chunks;

    async fn status(&self, _: Request<StatusRequest>) -> Result<Response<StatusResponse>, Status> {
        Ok(Response::new(observe::status(&self.engine)))
    }

    async fn members(&self, request: Request<MembersRequest>) -> Result<Response<MembersResponse>, Status> {
        self.service.authorize_admin(&request, false).await?;
        let status = self.fresh_status().await?;
        Ok(Response::new(self.describe(&status.members)))
    }

    async fn change_members(
        &self,
        request: Request<ChangeMembersRequest>,
    ) -> Result<Response<MembersResponse>, Status> {
        self.service.authorize_admin(&request, false).await?;
        let members = self.change(request.get_ref()).await?;
        Ok(Response::new(self.describe(&members)))
    }

    async fn quotas(&self, request: Request<QuotasRequest>) -> Result<Response<QuotasResponse>, Status> {
        Ok(Response::new(self.service.quotas(&Caller::of(request.extensions())?).await?))
    }

    async fn backup(&self, request: Request<BackupRequest>) -> Result<Response<Self::BackupStream>, Status> {
        self.service.authorize_admin(&request, request.get_ref().stale).await?;
        Ok(Response::new(self.start_backup()?))
    }
}
