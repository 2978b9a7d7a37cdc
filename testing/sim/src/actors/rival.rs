//! A writer that goes on behind a relay's back, and whose segments then leave the bucket.

use std::sync::Arc;

use ledgerline_commit::{Local, Writer};
use ledgerline_format::{Result, layout};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

use super::Client;
use crate::check::Checker;
use crate::plan::seconds;
use crate::world::{Process, Role};

impl Client {
    /// The relay has read a table, and may hold its next position. Once that is empty again, because
    /// it is trimmed or lost, the relay must not take its own head for the newest.
    pub async fn meet_a_relays_rival(&self) -> Result<()> {
        let (world, settings) = (&self.world, &self.world.plan.settings);
        let rival = Self::new(&Process::start(world, Role::Writer(Via::Direct)));
        let table = rival.naming(None, Some("rivalled"), rival.create("rivalled")).await?;
        if world.dice.chance(0.5) {
            self.commit(&[self.append(table).await?]).await?;
        }
        sleep(seconds(15)).await;
        self.logs.view(table, Target::Latest).await?;

        let position =
            async || Result::<_>::Ok(rival.logs.log(table).refresh().await?.state.position);
        let first = position().await? + 1;
        for _ in 0..settings.checkpoint_every.min(8) * 2 {
            rival.commit(&[rival.append(table).await?]).await?;
        }
        let latest = rival.logs.view(table, Target::Latest).await?.mark.version;
        rival.writer.close().await;
        sleep(seconds(15)).await;
        let is_lost = world.dice.chance(0.5);
        if is_lost {
            for at in first..=position().await? {
                world.store.lose(layout::segment(table.into(), at)).await;
            }
        } else {
            let cleaner = Self::new(&Process::start(world, Role::Cleaner));
            let writer =
                Writer::new(cleaner.logs.clone(), Arc::new(Local), cleaner.process.options());
            for _ in 0..2 {
                sleep(settings.retention + settings.grace + seconds(15)).await;
                ledgerline_cleanup::vacuum_table(&writer, table, Default::default()).await?;
            }
            cleaner.process.stop();
            let floors = rival.logs.log(table).refresh().await?.floors;
            world.add("relay: its head was trimmed", floors.cover(first).into());
        }
        rival.process.stop();
        match self.logs.view(table, Target::Latest).await.map(|view| view.mark.version) {
            Ok(version) if version < latest => {
                world.violate(Checker::Fresh, format!("a relay gave {version}, and not {latest}"));
            }
            Err(_) if is_lost => world.count("loss: a relay's reader was refused"),
            read => _ = read?,
        }
        Ok(())
    }
}
