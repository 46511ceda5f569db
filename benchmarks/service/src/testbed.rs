//! A client namespace and a server namespace, joined by veth pairs to a router, and their processes.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Signal};

use crate::Role;
use crate::client::ClientOptions;
use crate::samples::Samples;

pub const CPUS_PER_CASE: usize = 5;
const SERVER_CPU_COUNT: usize = 2;

/// The kernel offers each packet to every endpoint of a host, which must stay cheap.
pub const SENDERS_PER_HOST: usize = 10;

/// Takes a name and a /24 prefix. The calling process's network namespace is the router.
const ADD_HOST_FUNCTION: &str = "
add_host() {
    ip netns add $1
    ip link add name $1 up type veth peer name eth0 netns $1
    ip address add $2.1/24 dev $1
    ip -n $1 address add $2.2/24 dev eth0
    ip -n $1 link set lo up
    ip -n $1 link set eth0 up
    ip -n $1 route add default via $2.1
}
";

fn run_script(script: &str) -> Result<()> {
    ensure!(
        Command::new("sh")
            .args(["-ec", &[ADD_HOST_FUNCTION, script].concat()])
            .status()?
            .success(),
        "this script failed: {script}"
    );
    Ok(())
}

/// Returns the namespace and the address of a host from [`Testbed::add_senders`].
pub fn open_sender_host(index: usize) -> Result<(File, SocketAddr)> {
    Ok((
        File::open(format!("/run/netns/sender{index}"))?,
        ([198, 18, index as u8, 2], 0).into(),
    ))
}

pub struct Testbed {
    pub server_cpus: Vec<usize>,
    pub client_cpus: Vec<usize>,
}

impl Testbed {
    pub fn create(mut cpus: Vec<usize>) -> Result<Self> {
        // The calling process has its own mount namespace.
        run_script("mount -t tmpfs tmpfs /run; echo 1 > /proc/sys/net/ipv4/ip_forward")?;
        run_script("add_host server 192.0.2; add_host client 198.51.100")?;
        let mut limit = rustix::process::getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        rustix::process::setrlimit(Resource::Nofile, limit)?;
        Ok(Self {
            client_cpus: cpus.split_off(SERVER_CPU_COUNT),
            server_cpus: cpus,
        })
    }

    /// Adds the hosts of a client with several senders.
    pub fn add_senders(&self, sender_count: usize) -> Result<()> {
        (0..sender_count / SENDERS_PER_HOST)
            .try_for_each(|index| run_script(&format!("add_host sender{index} 198.18.{index}")))
    }

    /// Limits the router's link to the server. The endpoints are not told.
    pub fn limit_link(&self, megabits_per_second: u32) -> Result<()> {
        run_script(&format!(
            "tc qdisc add dev server root tbf rate {megabits_per_second}mbit burst 128k latency 15ms"
        ))
    }

    pub fn start_process(&self, role: Role, cpus: &[usize]) -> Result<Process> {
        let namespace = if matches!(role, Role::Client(_) | Role::EchoClient(_)) {
            "client"
        } else {
            "server"
        };
        let cpus: Vec<_> = cpus.iter().map(usize::to_string).collect();
        let mut command = Command::new("ip");
        // A backtrace for each refusal would saturate the client.
        command.env("RUST_LIB_BACKTRACE", "0");
        role.append_to(command.args([
            "netns",
            "exec",
            namespace,
            "taskset",
            "-c",
            &cpus.join(","),
        ]))?;
        let mut child = command
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot run ip")?;
        Ok(Process {
            output: BufReader::new(child.stdout.take().expect("stdout is piped")),
            child,
        })
    }

    /// Returns once the client has connected and started its load.
    pub fn start_client(&self, options: ClientOptions, cpus: &[usize]) -> Result<Process> {
        let mut client = self.start_process(Role::Client(options), cpus)?;
        client.read_line()?;
        Ok(client)
    }

    pub fn run_client(&self, options: ClientOptions) -> Result<Samples> {
        self.start_client(options, &self.client_cpus)?
            .read_samples()
    }
}

/// A child process, which is killed on drop.
pub struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Process {
    pub fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(
            self.output.read_line(&mut line)? > 0,
            "the client exited without a result"
        );
        Ok(line)
    }

    pub fn read_samples(&mut self) -> Result<Samples> {
        Ok(serde_json::from_str(&self.read_line()?)?)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(rustix::process::kill_process(
            Pid::from_child(&self.child),
            signal,
        )?)
    }

    /// Returns the CPU time of all threads so far.
    pub fn read_cpu_seconds(&self) -> Result<f64> {
        let mut total_ns = 0.0;
        for thread in std::fs::read_dir(format!("/proc/{}/task", self.child.id()))? {
            let text = std::fs::read_to_string(thread?.path().join("schedstat"))?;
            total_ns += text.split(' ').next().unwrap_or_default().parse::<f64>()?;
        }
        Ok(total_ns / 1e9)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// A control group that limits its processes to a share of one CPU. Drop them before it.
pub struct CpuQuota(PathBuf);

impl CpuQuota {
    /// Creates the group below the caller's own, whose limits therefore still apply.
    pub fn create(percent: u32) -> Result<Self> {
        let memberships = std::fs::read_to_string("/proc/self/cgroup")?;
        let find_group = |controller: &str| {
            memberships.lines().find_map(|line| {
                let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
                controllers
                    .split(',')
                    .any(|name| name == controller)
                    .then(|| Path::new("/sys/fs/cgroup").join(controller).join(path))
            })
        };
        let (parent, file) = find_group("cpu")
            .zip(Some("cpu.cfs_quota_us"))
            .or(find_group("").zip(Some("cpu.max")))
            .context("this process is in no CPU control group")?;
        let quota = Self(parent.join(format!("service-benchmark-{}", std::process::id())));
        std::fs::create_dir(&quota.0)
            .and_then(|()| std::fs::write(quota.0.join(file), (percent * 1000).to_string()))
            .with_context(|| format!("cannot set {file} in {}", quota.0.display()))?;
        Ok(quota)
    }

    pub fn add_process(&self, process: &Process) -> Result<()> {
        Ok(std::fs::write(
            self.0.join("cgroup.procs"),
            process.child.id().to_string(),
        )?)
    }
}

impl Drop for CpuQuota {
    fn drop(&mut self) {
        _ = std::fs::remove_dir(&self.0);
    }
}
