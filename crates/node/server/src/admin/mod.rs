//! The `Cluster` gRPC service: status, members, the cluster version, retention, quotas, followers and backups.
//! Quotas and followers are also served over HTTP.

mod archive;
mod backup;
mod commands;
mod etcd_snapshot;
mod exports;
mod inventory;
mod names;

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use quorumline_api::cluster_server::{Cluster, ClusterServer};
use quorumline_api::{
    ArchiveRequest, ArchiveResponse, BackupRequest, BackupResponse, ChangeMembersRequest, FollowersRequest,
    FollowersResponse, ForgetFollowersRequest, MembersRequest, MembersResponse, QuotasRequest,
    QuotasResponse, RaiseVersionRequest, RaiseVersionResponse, RemainsRequest, RemainsResponse,
    SetRetentionRequest, SetRetentionResponse, StatusRequest, StatusResponse, TopRequest, TopResponse,
};
use quorumline_engine::Handle;
use quorumline_etcd::pb::SnapshotRequest;
use quorumline_http::{Identified, NoInput, Refusal};
use quorumline_port::traffic::{KeyStart, Kind};
use quorumline_port::{Caller, errors};
use quorumline_service::Service;
use quorumline_setup::config::Config;
use quorumline_state::{Level, RIGHTS_PREFIX};
use tokio::task::JoinSet;
use tonic::{Request, Response, Status};

use self::archive::Archives;
use self::backup::Backups;
use self::commands::Commands;
use self::names::Names;
use crate::{observe, quotas, revoked_peers};

pub fn routes(
    config: &Config,
    engine: Handle,
    service: Arc<Service>,
    observer: observe::Observer,
    tasks: &mut JoinSet<()>,
) -> axum::Router {
    let names = Arc::new(Names::load(config));
    tasks.spawn(names.clone().follow(engine.clone()));
    tasks.spawn(inventory::keep(&config.data_dir, service.roster.clone()));
    let (commands, backups) =
        (Commands::new(engine.clone(), names), Backups::new(engine.clone(), service.clone(), config));
    let telling = inventory::Telling::default();
    tasks.spawn(inventory::publish(engine.clone(), service.roster.clone(), telling.clone()));
    let archives = Archives::new(engine.clone(), backups.exports.clone(), service.clone());
    let admin = Arc::new(Admin { engine, service, observer, commands, backups, archives, telling });
    axum::Router::new()
        .route_service("/quorumline.v1.Cluster/{method}", ClusterServer::from_arc(admin.clone()))
        .route(etcd_snapshot::PATH, post(save_etcd_snapshot))
        .route("/v1/quotas", get(show_quotas))
        .route("/v1/followers", get(show_followers))
        .with_state(admin)
}

async fn save_etcd_snapshot(
    State(admin): State<Arc<Admin>>,
    request: axum::extract::Request,
) -> impl IntoResponse {
    let save = tower::service_fn(|request: Request<SnapshotRequest>| {
        let admin = admin.clone();
        async move { Ok(admin.backup(request.map(|_| BackupRequest::default())).await?.map(etcd_snapshot::wrap)) }
    });
    tonic::server::Grpc::new(tonic_prost::ProstCodec::default()).server_streaming(save, request).await
}

async fn show_followers(
    State(admin): State<Arc<Admin>>,
    Identified(caller): Identified,
    _: NoInput,
) -> Result<Json<FollowersResponse>, Refusal> {
    Ok(Json(admin.list_followers(&caller, false)?))
}

/// Logs that an act has started. Call the result once it is done.
fn log_act(Caller { service, tally, .. }: Caller, act: String) -> impl FnOnce() {
    tally.audit.log_start(service.as_str(), &act);
    move || tally.audit.log_act(service.as_str(), "", &act, Ok(()))
}

fn describe_change(
    ChangeMembersRequest { remove, add, lost, .. }: &ChangeMembersRequest,
    engine: &Handle,
) -> String {
    let name = engine.status().name_of(quorumline_replica::consensus::MemberId(*remove));
    let removal =
        (*remove != 0).then(|| format!("remove the {}member {name}", if *lost { "lost " } else { "" }));
    let addition = add.as_ref().map(|it| format!("add the member {} at {}", it.name, it.peer_address));
    Vec::from_iter(removal.into_iter().chain(addition)).join("; ")
}

async fn show_quotas(
    State(admin): State<Arc<Admin>>,
    Identified(caller): Identified,
    _: NoInput,
) -> Result<Json<QuotasResponse>, Refusal> {
    Ok(Json(quotas::show(&admin.engine, &admin.service.barriers, &caller).await?))
}

struct Admin {
    engine: Handle,
    service: Arc<Service>,
    observer: observe::Observer,
    commands: Commands,
    backups: Backups,
    archives: Archives,
    telling: inventory::Telling,
}

impl Admin {
    /// Running the cluster takes `admin` without a prefix.
    async fn authorize<T>(&self, request: &Request<T>) -> Result<Caller, quorumline_api::Error> {
        self.authorize_for(request, Level::Admin, false).await
    }

    /// Unless `stale` is set, this passes a barrier first.
    async fn authorize_for<T>(
        &self,
        request: &Request<T>,
        level: Level,
        stale: bool,
    ) -> Result<Caller, quorumline_api::Error> {
        let (access, caller) = (&self.service.access, Caller::of(request.extensions())?);
        let check = || async {
            match stale {
                true => access.check(&caller, level, ""),
                false => access.check_after_barrier(&caller, level, "").await,
            }
        };
        caller.counted(Kind::Maintenance, KeyStart::of(""), check).await?;
        Ok(caller)
    }

    /// A backup can outlast its caller's rights, or this replica's membership. Its thread then ends, and this drops what it has queued.
    fn while_allowed<T: Send + 'static>(
        &self,
        caller: Caller,
        parts: impl Stream<Item = Result<T, Status>> + Send + 'static,
    ) -> BoxStream<'static, Result<T, Status>> {
        let access = self.service.access.clone();
        parts
            .map(move |part| access.check(&caller, Level::Backup, "").map_err(Status::from).and(part))
            .boxed()
    }

    /// Lists the followers. This needs the same right as running one.
    fn list_followers(
        &self,
        caller: &Caller,
        with_missing: bool,
    ) -> Result<FollowersResponse, quorumline_api::Error> {
        self.service
            .access
            .check(caller, Level::Read, RIGHTS_PREFIX)
            .inspect_err(|error| caller.count_error(error))?;
        let (roster, now) = (&self.service.roster, Instant::now());
        Ok(FollowersResponse {
            followers: if with_missing {
                inventory::list_with_missing(&self.engine, roster)?
            } else {
                roster.list(now)
            },
        })
    }
}

#[tonic::async_trait]
impl Cluster for Admin {
    type ArchiveStream = BoxStream<'static, Result<ArchiveResponse, Status>>;
    type BackupStream = BoxStream<'static, Result<BackupResponse, Status>>;
    type RemainsStream = BoxStream<'static, Result<RemainsResponse, Status>>;

    async fn status(&self, request: Request<StatusRequest>) -> Result<Response<StatusResponse>, Status> {
        Ok(Response::new(self.observer.status(request.extensions())))
    }

    async fn members(&self, request: Request<MembersRequest>) -> Result<Response<MembersResponse>, Status> {
        self.authorize(&request).await?;
        let status = self.commands.next_status().await;
        Ok(Response::new(self.commands.describe(&status.members)))
    }

    async fn change_members(
        &self,
        request: Request<ChangeMembersRequest>,
    ) -> Result<Response<MembersResponse>, Status> {
        let caller = self.authorize(&request).await?;
        let log_done = log_act(caller, describe_change(request.get_ref(), &self.engine));
        // Only a commit shows whose disks work.
        let began = Instant::now();
        if !self.engine.commit_barrier().await {
            return Err(errors::unavailable("unable to commit").into());
        }
        let barrier_time = began.elapsed();
        revoked_peers::copy(&self.engine).await?;
        let members = self.commands.change_members(request.get_ref(), barrier_time).await?;
        log_done();
        Ok(Response::new(self.commands.describe(&members)))
    }

    async fn raise_version(
        &self,
        request: Request<RaiseVersionRequest>,
    ) -> Result<Response<RaiseVersionResponse>, Status> {
        let caller = self.authorize(&request).await?;
        let log_done = log_act(caller, format!("raise the cluster version to {}", request.get_ref().to));
        self.commands.raise_version(request.into_inner()).await?;
        revoked_peers::copy(&self.engine).await?;
        log_done();
        Ok(Response::new(RaiseVersionResponse {}))
    }

    async fn set_retention(
        &self,
        request: Request<SetRetentionRequest>,
    ) -> Result<Response<SetRetentionResponse>, Status> {
        let caller = self.authorize(&request).await?;
        let log_done =
            log_act(caller, format!("retain {} bytes of the log", request.get_ref().retained_bytes));
        self.commands.set_retention(request.into_inner()).await?;
        log_done();
        Ok(Response::new(SetRetentionResponse {}))
    }

    async fn followers(
        &self,
        request: Request<FollowersRequest>,
    ) -> Result<Response<FollowersResponse>, Status> {
        Ok(Response::new(
            self.list_followers(&Caller::of(request.extensions())?, request.get_ref().with_missing)?,
        ))
    }

    async fn top(&self, request: Request<TopRequest>) -> Result<Response<TopResponse>, Status> {
        Ok(Response::new(self.service.usage.top(&self.service.access, &Caller::of(request.extensions())?)?))
    }

    async fn forget_followers(
        &self,
        request: Request<ForgetFollowersRequest>,
    ) -> Result<Response<FollowersResponse>, Status> {
        let (caller, meant) = (self.authorize(&request).await?, &request.get_ref().name_or_address);
        let followers = inventory::forget(&self.engine, &self.service.roster, &self.telling, meant).await?;
        if !followers.is_empty() {
            caller.tally.audit.log_act(
                caller.service.as_str(),
                "",
                &format!("forget the follower {meant}"),
                Ok(()),
            );
        }
        Ok(Response::new(FollowersResponse { followers }))
    }

    async fn quotas(&self, request: Request<QuotasRequest>) -> Result<Response<QuotasResponse>, Status> {
        let caller = Caller::of(request.extensions())?;
        Ok(Response::new(quotas::show(&self.engine, &self.service.barriers, &caller).await?))
    }

    async fn backup(&self, request: Request<BackupRequest>) -> Result<Response<Self::BackupStream>, Status> {
        let BackupRequest { stale, unverified, .. } = *request.get_ref();
        let caller = self.authorize_for(&request, Level::Backup, stale).await?;
        caller.tally.audit.log_start(caller.service.as_str(), "take a backup");
        // A stale backup is a stale read of every key.
        let verified = if stale && !unverified { self.service.role.check_keeps("") } else { Ok(()) };
        let chunks = self.backups.start(&caller, *request.get_ref(), verified)?;
        Ok(Response::new(self.while_allowed(caller, chunks)))
    }

    async fn remains(
        &self,
        request: Request<RemainsRequest>,
    ) -> Result<Response<Self::RemainsStream>, Status> {
        let caller = self.authorize_for(&request, Level::Backup, true).await?;
        caller.tally.audit.log_start(caller.service.as_str(), "read the undecided appends");
        if !request.get_ref().unverified {
            self.service.role.check_keeps("")?;
        }
        let records = self.backups.start_remains(&caller)?;
        Ok(Response::new(self.while_allowed(caller, records)))
    }

    async fn archive(
        &self,
        request: Request<ArchiveRequest>,
    ) -> Result<Response<Self::ArchiveStream>, Status> {
        let arrived_at = Instant::now();
        let caller = self.authorize_for(&request, Level::Backup, false).await?;
        let act = if request.get_ref().snapshot { "take a backup" } else { "back up the log" };
        caller.tally.audit.log_start(caller.service.as_str(), act);
        let parts = self.archives.start(&caller, request.into_inner(), arrived_at)?;
        Ok(Response::new(self.while_allowed(caller, parts)))
    }
}
