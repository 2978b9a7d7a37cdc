//! Commits of so many files that their lists are stored in chunks.

use ledgerline_format::Result;
use ledgerline_log::Target;

use super::Client;
use crate::rows::{self, EVERY_KEY, Scan};

/// Just over one chunk, as `spec/format.md` gives it.
const FILES: std::ops::Range<u64> = 2049..2060;

impl Client {
    /// Adds the files, takes them out and restores them, until the storm is over.
    pub async fn keep_padding(&self) {
        while self.world.next_chore().await {
            self.excuse(self.pad_or_unpad().await);
        }
    }

    async fn pad_or_unpad(&self) -> Result<()> {
        let (dice, banks) = (&self.world.dice, self.banks());
        let view = self.logs.view(banks[0], Target::Latest).await?;
        let mut scan = Scan::read(&self.world, &view, EVERY_KEY).await?;
        scan.files.retain(|(live, _)| rows::padding_name(&live.file).is_some());
        if !scan.files.is_empty() {
            self.commit(&[self.rewrite(&view, &scan).await?]).await?;
            if self.world.plan.keeps_balance() {
                return Ok(());
            }
            let now = self.logs.view(view.table, Target::Latest).await?;
            return self.commit(&[self.restore_to(&now, &view).await?]).await;
        }
        let mut drafts = Vec::new();
        for &table in banks.iter().take(dice.one_of([1, 2])) {
            drafts.push(self.append(table).await?);
        }
        let (batch, draft) = (self.world.next_number(), &mut drafts[0]);
        draft.intent.padding = (0..dice.within(FILES)).map(|n| format!("{batch}/{n}")).collect();
        let file = |name: &String| rows::padding(name.clone(), view.definition.revision);
        draft.change.add.extend(draft.intent.padding.iter().map(file));
        self.commit(&drafts).await
    }
}
