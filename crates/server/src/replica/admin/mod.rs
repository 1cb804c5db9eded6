//! The `Cluster` gRPC service: status, members, the cluster version, quotas and backups. Quotas are also served over HTTP.

mod backup;
mod members;

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use axum::routing::get;
use futures::StreamExt;
use futures::stream::BoxStream;
use quorumline_api::cluster_server::{Cluster, ClusterServer};
use quorumline_api::{
    BackupRequest, BackupResponse, ChangeMembersRequest, MembersRequest, MembersResponse, QuotasRequest,
    QuotasResponse, RaiseVersionRequest, RaiseVersionResponse, StatusRequest, StatusResponse,
};
use quorumline_state::{ClusterVersion, Level};
use tonic::{Request, Response, Status};

use self::backup::Backups;
use self::members::MemberChanges;
use crate::engine::Handle;
use crate::errors;
use crate::port::Caller;
use crate::replica::{observe, quotas, versions};
use crate::service::{NoInput, Refusal, Service};

pub fn routes(engine: Handle, service: Arc<Service>) -> axum::Router {
    let (members, backups) = (MemberChanges::new(engine.clone()), Backups::new(engine.store().clone()));
    let admin = Arc::new(Admin { engine, service, members, backups });
    axum::Router::new()
        .route_service("/quorumline.v1.Cluster/{method}", ClusterServer::from_arc(admin.clone()))
        .route("/v1/quotas", get(show_quotas))
        .with_state(admin)
}

async fn show_quotas(
    State(admin): State<Arc<Admin>>,
    caller: Caller,
    _: NoInput,
) -> Result<Json<QuotasResponse>, Refusal> {
    Ok(Json(quotas::show(&admin.engine, &admin.service.barriers, &caller).await?))
}

struct Admin {
    engine: Handle,
    service: Arc<Service>,
    members: MemberChanges,
    backups: Backups,
}

impl Admin {
    /// Running the cluster takes `admin` without a prefix. Unless `stale` is set, this passes a barrier first.
    async fn authorize<T>(&self, request: &Request<T>, stale: bool) -> Result<(), quorumline_api::Error> {
        let (access, caller) = (&self.service.access, Caller::of(request.extensions())?);
        match stale {
            true => access.check(&caller, Level::Admin, ""),
            false => access.check_after_barrier(&caller, Level::Admin, "").await,
        }
    }
}

#[tonic::async_trait]
impl Cluster for Admin {
    type BackupStream = BoxStream<'static, Result<BackupResponse, Status>>;

    async fn status(&self, request: Request<StatusRequest>) -> Result<Response<StatusResponse>, Status> {
        Ok(Response::new(observe::status(&self.engine, request.extensions())))
    }

    async fn members(&self, request: Request<MembersRequest>) -> Result<Response<MembersResponse>, Status> {
        self.authorize(&request, false).await?;
        let status = self.members.next_status().await;
        Ok(Response::new(self.members.describe(&status.members)))
    }

    async fn change_members(
        &self,
        request: Request<ChangeMembersRequest>,
    ) -> Result<Response<MembersResponse>, Status> {
        self.authorize(&request, false).await?;
        // Only a commit shows whose disks work.
        let began = Instant::now();
        if !self.engine.commit_barrier().await {
            return Err(errors::unavailable("unable to commit").into());
        }
        let members = self.members.change(request.get_ref(), began.elapsed()).await?;
        Ok(Response::new(self.members.describe(&members)))
    }

    async fn raise_version(
        &self,
        request: Request<RaiseVersionRequest>,
    ) -> Result<Response<RaiseVersionResponse>, Status> {
        self.authorize(&request, false).await?;
        versions::raise(&self.engine, ClusterVersion(request.get_ref().to)).await?;
        Ok(Response::new(RaiseVersionResponse {}))
    }

    async fn quotas(&self, request: Request<QuotasRequest>) -> Result<Response<QuotasResponse>, Status> {
        let caller = Caller::of(request.extensions())?;
        Ok(Response::new(quotas::show(&self.engine, &self.service.barriers, &caller).await?))
    }

    async fn backup(&self, request: Request<BackupRequest>) -> Result<Response<Self::BackupStream>, Status> {
        let BackupRequest { stale, partial, unverified } = *request.get_ref();
        self.authorize(&request, stale).await?;
        // A stale backup is a stale read of every key.
        let verified = if stale && !unverified { self.service.role.check_keeps("") } else { Ok(()) };
        let (access, caller) = (self.service.access.clone(), Caller::of(request.extensions())?);
        // A backup can outlast its caller's rights, or this replica's membership.
        let authorized =
            move |chunk| access.check(&caller, Level::Admin, "").map_err(Status::from).and(chunk);
        Ok(Response::new(self.backups.start(partial, verified)?.map(authorized).boxed()))
    }
}
